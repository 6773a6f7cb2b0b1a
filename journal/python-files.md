# Files in Python

Libraries do not use a file as our own programs do. They keep pointers into it, share it among threads, hold hundreds
open, and close it while an exception passes. Each of those could have given a wrong answer.

## A buffer that outlives everything
We expected to have to copy, or to catch `SIGBUS`, when a worker dies under a numpy array. Neither was needed: a worker
and its janitor only ever unlink ([memory-tier.md](memory-tier.md)), so a mapping stays whole. The tests wait until
`/proc/self/maps` says `(deleted)` after a removal, an eviction, a `SIGKILL` and a `SIGTERM`, and then compare every byte.
The buffer has no `close`, so no view can outlast its mapping. An open file maps its copy at once, and not at its first
read, or a removal in between would take it away.

A pointer cannot be verified as it is used, so the whole range is hashed before it is handed over. That is the slow
row in [io.md](io.md), so ranges of 16 MiB or more are hashed on up to eight cores. Median ms of 25 to read an Arrow file
and sum its column, alternating, in two runs on 32 cores at a load average over 100:

| | pyarrow's map of `/dev/shm` | `read` pinned to one core | **`read`** |
|---|---|---|---|
| 16 MiB | 6.3, 7.0 | 7.5, 10.6 | 7.5, 8.1 |
| 256 MiB | 108, 86 | 96, 65 | 59, 49 |

Even one core kept up with the plain file at 256 MiB, presumably since the worker's huge pages save more in faults than
hashing costs. A small file pays for asking the leader.

## DuckDB read the wrong bytes
The first open file was Python's `BufferedReader` over ranged reads. It passed fsspec's suite, pandas, pyarrow and Polars.
DuckDB 2.0.1 then failed on a file of 30 row groups with `TProtocolException: Invalid data`. A trace showed some 25 threads
calling `seek` and then `read` on one object. On pages of equal length that need not even fail.

| file under DuckDB | queries that failed |
|---|---|
| fsspec's own local file | 9 of 20 |
| `BytesIO`, with a `seek` that gives up the GIL | 150 of 150 |
| `BytesIO` | 0 of 150 |

So DuckDB holds the GIL across the pair, and is right only if the file does too. Our first idea was a position for each
thread. It would break a program that seeks in one thread and reads in another, as pyarrow's may. Holding the
GIL through a read would stall the interpreter for a whole rebuild. Instead `seek` and `read` are native, and a read
takes its range before it releases the GIL, and gives it back if it fails. A test runs 30 queries on 16 threads.

One gap is not ours to close: a garbage collection that ran Python code between DuckDB's two calls could still part them,
as it could for `BytesIO`. We have not seen it.

## Scripts that aborted as they ended
A script whose last line read a pyarrow dataset died with `terminate called without an active exception` in 13 of 60 runs
on a very busy machine. We suspected our buffers, but with fsspec's own local filesystem it was 11 of 60. Presumably
pyarrow's threads want the GIL to drop their files after the interpreter has begun to end. With a pause of 0.1 s at exit
it was 0 of 60, so the filesystem makes one if pyarrow is loaded. That makes it rare, not impossible.

## Where a file waits while it is written
Sending each write straight to a worker needs no local space. But a worker takes 32 uploads at once, and a partitioned
write keeps a file open for each partition, so it would wait for itself. Nor can a stream start over when its worker
dies. Keeping it all in memory has no bound. So a file waits in memory up to 1 MiB, then in a nameless local file, and
is uploaded by `close`. Only one that outgrows 1 GiB, or fills the disk, is streamed. The cost is a copy, and that
making a file and uploading it do not overlap. We chose this from the limits, and did not time the alternatives.

## Closing is saving
fsspec's base class saves a file when it is collected, and its wrappers close a file however their `with` ended. Here a
half-written file would look whole, and also refuse the retry. So we do not use that class, and two things followed:
- `GzipFile` never closes the file under it, and relies on that collection. Compressed files would never have been
  saved, so the writer owns its encoder.
- `fsspec.open`, pandas and `ParquetWriter` call a plain `close` from their `__exit__`. Discarding whenever an exception
  is being handled would silently lose a file that is closed in an `except`. So `close` looks for one of those
  libraries' `__exit__` among its callers, with that very exception as an argument. It is not pretty, but it is exact.

A test also makes each tool lose a race at `close`, to show that none reports success for a file that was not saved.

## No caches, and no guesses
fsspec reuses a filesystem by its options, so after a second `local_cluster` it would have talked to the first. The
config's path and time are now among the options. Its `exists` and `find` swallow every error, which turns an outage
into an empty data set; ours raise. Its `mv` removes the source by name, with whatever was too deep to be copied; ours
removes what it copied.
