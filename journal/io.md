# Writing and reading large files

`./dev bench io` asks what the store costs a program that does nothing but move bytes. On the one quiet machine
that it has run on, **the worst of three runs misses all four bars**: two narrowly, and two by far.

## What is timed
Each of 1 or 8 clients writes eight files of 64 MiB, reads them locally, and reads them over TCP. Rounds with no store
and on regrow alternate, and a figure is the median of nine. The cluster has three coordinators and one worker.

- **Write.** One task writes a client's files, timed from submitting it until the client hears that they are saved. The
  baseline is the same function in a thread, so the launch and both commits count against us. A job for each file
  is shown too, since the bar could be read that way.
- **Read.** A client opens a file, reads it a chunk at a time, and only then opens the next. `File::map`, which verifies
  the whole file before it returns, is shown too. The baselines are a populated `mmap`, and `sendfile` on a connection
  that is already made and has the worker's socket options.
- **Every byte is compared** with what was written, by a loop that keeps up with memory. A slow check would have
  been most of both sides' time, and raised every share.
- **Alluxio 2.9.4** has one worker and one copy, short-circuit reads and writes, no authentication, and three rounds to
  warm up. Each figure is its best of two chunk sizes and two kinds of tmpfs. Our huge-page tmpfs doubled its writes
  with one client, from 1.2 to 2.7 GB/s, so it is far faster than in the early experiments.

## Three runs
Commit `b0fa4b1`, on an 8-core AMD EPYC VM (Linux 7.3) that ran nothing else. Rates are medians of the runs, in GB/s.

| | clients | no store | regrow | Alluxio | share in each run | bar |
|---|---|---|---|---|---|---|
| write | 1 | 17.3 | 10.5 | 2.7 | 0.72, **0.57**, **0.59** | 0.6 |
| | 8 | 23.6 | 15.5 | 13.2 | 0.66, 0.65, 0.66 | |
| local read | 1 | 30.4 | 19.5 | 7.7 | **0.64, 0.55, 0.63** | 0.85 |
| | 8 | 48.8 | 43.9 | 36.2 | 0.90, 0.90, 0.92 | |
| remote read | 1 | 9.0 | 7.6 | 2.4 | 0.84, 0.92, 0.93 | 0.75 |
| | 8 | 35.6 | 26.3 | 5.3 | **0.74, 0.73, 0.70** | |
| write, a job for each file | 1 | 17.3 | 5.5 | 2.7 | 0.38, 0.29, 0.34 | |
| | 8 | 23.6 | 14.7 | 13.2 | 0.62, 0.63, 0.65 | |
| local read, verified first | 1 | 30.4 | 13.0 | 7.7 | 0.43, 0.40, 0.45 | |
| | 8 | 48.8 | 24.4 | 36.2 | 0.50, 0.51, 0.49 | |

`write_over_alluxio` was **3.9, 3.8 and 3.6** with one client, and **1.4, 1.0 and 1.1** with eight, against a bar of 4.

## Why each is missed
**Write.** One client's 512 MiB take 51 ms, of which the plain write is 31. Reading them again to hash them takes at
least 11, at the 49 GB/s that all this VM's cores can read together, and a job's launch and commits take about 7.
Outputs are hashed on idle cores; doing so for all of them at once, and not file by file, won each of
three pairs, by 0 to 10%. Hashing an output while its task still runs would do more, but the task may reopen it,
and we know of no way to rule that out that the task could not notice.

**Against Alluxio.** With eight clients, plain `write` with no store is itself only 1.6 to 2.2 times Alluxio, so no store
could reach 4 here. Alluxio's client writes straight into the tmpfs and computes no digest.

**Local read.** The baseline takes 2.2 ms for a file. Timed inside the client, opening took 1.0 ms, because the leader
confirms with a majority that it still leads, and getting the descriptor and first chunk 0.3. Even free verification
would leave about 0.63. A lease would remove the wait, but then a clock could affect an answer (rule 8). With eight
clients the waits overlap. What we tried:
- Sending the digests with the descriptor, which saves a round trip. Kept.
- Verifying ahead of the reader on other cores (`9e2c402` has it with one). We took hashing for the cost before timing
  the steps, and were wrong. Shares with 1 and 8 clients, two runs each:

  | other threads | 0 | 1 | 2 | 3 |
  |---|---|---|---|---|
  | 1 client | 0.56, 0.57 | 0.60, 0.61 | 0.55, 0.63 | 0.54, 0.53 |
  | 8 clients | 0.90, 0.91 | 0.80, 0.83 | 0.84, 0.81 | 0.81, 0.85 |

  Removed. Not verifying a mapping at all was not tried: it is what catches a worker that offers the wrong bytes.

**Remote read.** Eight readers and their senders fill eight cores, so the share is one of CPU. In a profile of the whole
run, the worker's `sendfile` took 2.5% of the machine and the baseline's senders at most 1.8%; the hash and the opening
come on top. A buffer aligned to cache lines changed nothing in three pairs. Giving each client its own thread, as the
baseline's have, and not a share of one runtime, took it from 0.68-0.75 to 0.70-0.84; that was a fault of the benchmark.

## A file that every worker reads
The leader offers a fetcher three of the file's holders, but a broadcast's tasks are all sent before a second copy
exists. With 32 workers, **the first holder sent all 31 copies**. On separate machines its link would be the limit.

The leader could name as sources the workers that it has told to fetch, but a command may reach a child before its
parent, or the parent may be waiting for memory. A holder knows whom it is really sending to. So a worker sends a
file to two fetchers at once and refers any other to one of them, which forwards each chunk as soon as it has verified
it (`worker/serve/forward.rs`). A fetcher that a referral fails goes back to the holders, from where it stopped, so a
referral can cost time and never a file. Only files of 1 MiB or more that the leader wants kept go this way.

| 64 MiB, 32 workers, worst round | copies that the first holder sent | that any worker sent |
|---|---|---|
| before | 31 | 31 |
| the three runs above | 3, 3, 2 | 3, 3, 2 |

A third copy means that a fetcher came after one of the first two had finished. All 32 tasks had checked the file after
173 to 196 ms, which on one machine measures its cores. The tree has not been timed on separate machines.

Its costs and gaps: a frozen fetcher delays those below it, and any referred to it later, by the 2 s of silence.
Clients do not forward. Workers that want a file with no copy in memory each read its checkpoint.
