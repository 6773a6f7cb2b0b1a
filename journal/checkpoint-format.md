# The checkpoint format, and when to compress

Figures come from a throwaway load program against the bundled service over loopback, on a 32-core
VM that was busy with other work (load average 13 to 25). CPU is user plus system time of the whole
process, for each GB of file bytes. Files are 10 MiB unless said otherwise.

Since then zstd has replaced LZ4, and the writer uses `sendfile`: [background-cost.md](background-cost.md).

## The problem
A checkpoint can outlive its file's lineage, and is then the only way to those bytes. It has to be
right when it is recorded, readable by range, and cheap: in the main benchmark 300 MB/s of
checkpoints share the cores with the jobs.

## The format
    chunks    256 KiB of the file each: as they are, or an LZ4 block if that is strictly shorter
    table     for each chunk, its digest and its stored length (20 bytes)
    footer    the file's size, the format's version, "RGRW" (16 bytes)

An object is such ranges end to end. It has no index of its own: the log has the offsets.

- **A trailer, not a header**, because stored lengths are known only after compression, and an
  upload's size only at its end.
- **The trailer's length follows from the committed size.** So one request fetches it, and no length
  read from storage sizes an allocation. A second request fetches any run of chunks. A checkpoint
  of up to 256 KiB comes whole with the first.
- **The trailer has no checksum of its own.** Its digests must give the committed root, and a wrong
  stored length makes a chunk miss its digest. A test changes and cuts a checkpoint at every byte.

## Refusing bad bytes before they are recorded
| where | check |
|---|---|
| the worker's memory | Each chunk is digested again as it is packed, and compared with the committed digests. |
| the way in | CRC64NVME in a signed header, which the bundled service takes from the buffer that it hands to the disk. |
| the disk, the way out | Each chunk's digest, before the chunk is handed on. |

The alternatives were not built. A signed payload means SHA-256 on both sides. Reading the object
back spends the readers' bandwidth, which recovery needs. object_store offers only SHA-256 and
CRC64NVME, and in a profile of the service the CRC was 7% of the time.

**The assumption that remains:** storage keeps what it has synced. Rot is detected, not repaired.
Another S3 service protects the way in only if it checks `x-amz-checksum-crc64nvme`.

The writer costs **0.38 to 0.51 CPU-s/GB** at 300 MB/s, which is 0.13 of a core, and the reader 0.7.
Chunks that are not compressed go to the socket as slices of the caller's mapping.

## Compression
CSV-like text that LZ4 takes to 0.46 of its size. Rates are of file bytes; CPU is the writer's.

| link | never | always | the default |
|---|---|---|---|
| 30 MB/s | 30 MB/s, 0.62 s/GB | 65 MB/s, 3.7 s/GB | 59 MB/s, 3.3 s/GB |
| 300 MB/s | 302 MB/s, 0.43 s/GB | 480 MB/s, 4.7 s/GB | 304 MB/s, 0.49 s/GB |
| 1 GB/s | 1,009 MB/s, 0.46 s/GB | 389 MB/s, 3.8 s/GB | 992 MB/s, 0.49 s/GB |

LZ4 costs about eight times all the rest of a write, so neither fixed choice is right. The default
compresses 4 KiB from the middle of each chunk and times that. It compresses the chunk if the sample
lost a tenth, and the link time saved is at least twice the CPU time spent. The link's speed is what
this process's own recent writes got, so it falls when other workers compete. The first writes have
no measurement and go uncompressed, which is the gap between 59 and 65.

At 300 MB/s the default leaves 60% more throughput unused, to save about two cores. The factor of two
is a guess that has not been tuned on jobs. A caller that knows that jobs are waiting for the link
passes `Compression::LinkIsShort`.

On random bytes, sampling costs 0.02 to 0.03 s/GB (0.40 and 0.39 without, 0.42 and 0.42 with).
zstd was not tried here: early experiments had it at two thirds of LZ4's speed, for 2.5x against 1.8x.

## Slow is not hung
A throttled write sits in socket buffers (4.2 MB on the sender's side alone, by `ss`), where its
progress cannot be seen. So no timeout on the request or its body tells slow from hung. Instead a
process that has had no answer for 2 s sends one HEAD, and requests fail when nothing at all has
been answered for 10 s.

- Eight 8 MB writes sharing 1 MB/s took about a minute, and all succeeded at 1.0 MB/s.
- A write to a service stopped with SIGSTOP failed after 10.2 s. A refused connection took 0.7 s.
- A service that answers HEADs while its disk hangs is slower to notice: the bundled one gives up
  on its disk after 60 s, and the writer gives up on any request that gets under 4 KiB/s.

A surprise: dropping a request does not stop it. hyper goes on sending the buffer that it was given,
and a test saw a 60 MiB PUT carry on after its task was aborted. Checkpoints are handed over in
pieces of one chunk, so a cancelled one does stop once the socket's buffers drain. One that fitted in
those buffers can still land; it is an orphan, and a listing finds it.

## Footprint
Connecting and making a first request added 108 kB of private memory and 4.6 MB of resident memory in
all, the rest being shared code. No certificates are loaded for an `http` endpoint. Streaming 1 GB
raised the peak by 27 MB. The price of fixed 8 MiB parts is that a streamed file can be 78 GiB at most.

## Against another S3
Packed, compressed, multipart and streamed writes, ranged reads, listing and deleting were run by
hand against moto. Nothing has been run against AWS itself, or over TLS.
