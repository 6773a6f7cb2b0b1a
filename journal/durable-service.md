# The bundled durable service

Measured as in [checkpoint-format.md](checkpoint-format.md): loopback, ext4, a busy 32-core VM.

Its CPU has since been cut by two fifths: [background-cost.md](background-cost.md).

## The problem
Every benchmark's ratios rest on this service's rate, every power-cut test on its syncs, and its
CPU comes out of the jobs'. s3s's own file backend never syncs, so it could not be used.

## The throttle: a library that lost a third of the rate
The first version used `leaky-bucket` 1.1.2, which is fair, with a 2 ms tick. Its test, on tokio's
paused clock, was within 2% at every rate. Real sockets said otherwise:

| set | leaky-bucket | booking turns |
|---|---|---|
| 1 MB/s | 0.6 | 1.0 |
| 30 MB/s | not run | 30.0 |
| 300 MB/s | 195 to 197 | 300 to 303 in 13 runs, 290 once under a profiler |
| 1 GB/s | 759 | 924 to 1,021 |

Its source rounds a tick's lateness down to whole milliseconds and sets the next tick from now, so
that time is lost. A paused clock is never late, which is why the test could not see it. A longer
tick would shrink the error but not remove it. `governor` was not tried: its waiters race each
other, and small writes must not starve.

What replaced it is a dozen lines. Each turn (2 ms of the rate, between 4 and 512 KiB) books the next
free time on an imaginary link, and sleeps until 50 ms before that time ends. Lateness costs nothing,
and a small write waits for one turn of each other writer. Figures above the rate are the 50 ms
burst, in runs of a few seconds. While eight large writes filled a 1 MB/s link, ten 1 kB writes in a
row took 0.7 s in all. A test now delivers its timers late.

## Writing: a wrong guess about the page cache
I expected `O_DIRECT` to save much of the CPU. The service's CPU-s/GB at 300 MB/s, 16 writers of
10 MiB objects, in three alternating rounds:

| | 1 | 2 | 3 |
|---|---|---|---|
| through the page cache | 1.56 | 1.47 | 1.27 |
| **direct, 1 MiB buffer** | 1.40 | 1.40 | 1.25 |
| direct, with `fallocate` | 1.32 | 1.42 | 1.06 |
| direct, 4 MiB buffer | 1.28 | 1.28 | 1.23 |

The differences are about as large as the noise. A profile shows why: the time is spread over the
copy out of the socket (14%), the copy into the aligned buffer (14%), switching threads and waking
them (about 24%) and the CRC (7%). Direct writes stay because they keep 300 MB/s of bytes that are
seldom read out of the memory that the workers' files live in. They cost the readers something: 1.5
against 1.1 CPU-s/GB in one comparison. The larger buffer was not worth four times the memory for
each connection. In all, the service takes about **0.4 of a core at 300 MB/s**.

## Objects appear whole
An object is built and synced in `staging/`, renamed into its bucket, and the bucket's folder is
synced before the answer; `strace` shows that order. A multipart object stays a folder of its parts,
since joining them would write every byte twice, outside the throttle. Such a folder is deleted by
renaming it away and syncing *before* its parts are removed, or a power cut could bring back half of
it. Three `kill -9`s under load left 54 objects, all whole, and each start cleared the leftovers.
A real power cut has not been tried yet.

A key is escaped into one file name. So no key can leave its folder, `a` and `a/b` can both exist,
and one sync covers it. The price is a limit of 255 escaped bytes, where S3 allows 1,024. Keys are
indexed in memory, so that a page of a listing does not read the whole folder.

## What trying it by hand found
- boto3, made to send its checksum as a trailer, sends no `Content-Length`, and was refused. The
  length now comes from `x-amz-decoded-content-length` when that is there.
- On a full 8 MiB tmpfs the writer saw only "error sending request": the service had answered and
  closed while the body was still coming. It now discards the rest for up to 2 s, and the writer
  hears `507`, "the durable service's disk is full". Nothing was left on the disk.
