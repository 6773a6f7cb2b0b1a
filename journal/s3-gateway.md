# S3 over immutable files

S3's clients assume things that the store does not have: keys that can be overwritten, objects that are
assembled from parts, folders that exist while empty, and ETags that may be MD5s. This is how each was met.

The figures are from a machine with 32 cores and a load average of about 100, through boto3 on loopback, with
two workers, three coordinators, and durable storage at 100 MB/s.

## Where parts wait

A file has one digest and one checkpoint, written front to back. Parts arrive in parallel, in any order and
perhaps twice, and only the completion says which of them count. So they must wait somewhere.

1. **On the gateway's disk**, and the completion streams them to a worker as one upload.
2. **As saved files**, and the completion joins them into another. Uploads would survive a gateway, and any
   gateway could serve any part. But each byte crosses the durable link twice.
3. **As saved files that together are the file.** Each byte crosses once, while the next is still arriving.
   But a file would be a list of checkpoints, which every reader, the collector and the checker must follow.

Only the first was built. The others were imitated through it: the third by a PUT of each part, and the
second by that and then a multipart copy of them. Seconds for 256 MiB in parts of 8 MiB, eight at a time, in
three alternating rounds. The link alone needs 2.68 s.

| | a writer with the data at hand | a writer that makes 100 MB/s |
|---|---|---|
| 1. on the gateway's disk | 2.98, 2.95, 3.24 | 5.43, 5.45, 5.43 |
| 2. saved, then joined | 5.64, 5.59, 5.59 | 5.67, 5.75, 5.91 |
| 3. saved, never joined | 2.73, 2.76, 2.73 | 2.80, 2.96, 2.81 |

One PUT of the whole took 2.72 s.

The first is within a fifth of the best for a fast writer. For a writer as slow as the link it takes twice as
long, because nothing is written until everything has arrived. It was chosen because the link is what the
cluster is short of, and it takes no more of that than the third, with no change to what a file is. Its costs
are in [docs/s3.md](../docs/s3.md): an upload belongs to one gateway, and ends with it.

Parts are not synced, since a restart forgets them anyway. Each is checked against its digest as it is read
back, and a test damages one on the disk. Memory was not considered for them: an upload may be terabytes. The
gateway had 19 MiB resident when idle, and 70 MiB after those runs.

A completion takes as long as the link needs, which may be longer than any read timeout. S3 answers 200 and
sends spaces. s3s can do that only for completions, and only if the choice is made before the work starts, so
that a quick 412 would be a 200 too. The gateway does it one layer out, after 1.5 s, and for copies as well.

## Folders

pyarrow writes a key that ends in `/` for each folder, again and again. A path cannot end so. Dropping such keys
would make a folder vanish between `create_dir` and the next look. Keeping them as hidden files would give
every job that reads the folder an empty input. So a *marker* is a record of its own, which only the listing by
folder sees.

That listing is in the leader, which jumps over each folder with one scan. A bucket with one folder of 100,000
files was listed in 3.4 ms, and one with a single file in 2.6 ms (medians of 50, mostly boto3's time).

## ETags

The digest has 128 bits, so in hex it looks just like an MD5, and some clients check a download against any ETag
that does. Computing real MD5s would cost every task a second pass over its outputs. So the ETag ends in
`-1`, as that of a multipart upload does. It follows from the bytes alone, so a rebuild keeps it, and `If-Match`
becomes a comparison of digests that the leader makes at the commit.

## Overwrites and retries

An overwrite removes one name and adds another in the same batch. Lineage holds ids, so it needed no change: a
test overwrites an input, loses all memory, and gets the output regrown from the old bytes.

Where overwrites are refused, a PUT whose answer was lost would be refused by its own first try. Accepting every
PUT of equal bytes would fix that, but then a PUT over a key would not always be refused. AWS's libraries number
their tries in a header, so only a numbered retry with equal bytes is accepted. A conditional one never is: two
writers of the same lock file would both be told that they had won.

## What real clients found

- `aws s3 sync` of a folder failed every time with `'ETag'`, though each of its files went up alone. After an empty
  PUT that is answered without `100 Continue`, the CLI's copy of botocore misreads the next answer on that
  connection, and sees a success with no headers. The gateway now closes the connection. The first regression test
  used boto3, and passed without the fix, since its newer botocore does not have the bug. The CLI's test has it.
- With a wrong key, boto3 over TLS sometimes saw a broken connection in place of the 403: the gateway had closed
  while it was still sending. At first only the gateway's own refusals read the rest of a body, and s3s makes this
  one. Now any body that is dropped is read to its end, for up to 10 s, after the answer has gone out.
- s3fs turns a 412 into `FileExistsError` only if the error names the condition, which s3s cannot write.

## Speed of the rest

A GET of 256 MiB from a worker on the same machine ran at 1.4 to 1.9 GB/s. For 1 kB, the medians of 50 were
2.9 ms for a HEAD, 4.5 ms for a GET, and 21 ms for a PUT, which waits for durable storage and for the log.
