# The memory tier

## The problem
A worker must hold files so that ordinary programs write and read them at the speed of memory, stay within
its configured size whatever those programs do, and give the memory back when it dies. In the main job a
task takes about 50 ms and writes about 10 MiB, so each millisecond that the store spends on a file is 2%.

All figures are from one shared 32-core VM (Linux 6.18). Compare them within a table, not across tables.

## Where files live

| option | verdict |
|---|---|
| The worker's heap, behind a socket or FUSE | A copy and a context switch for every write. `/dev/fuse` needs root on some hosts. Not built. |
| The system's tmpfs | New files were written at 1.2-1.7 GB/s, slower than a TCP copy (early experiments), and they outlive a killed worker. |
| **A private tmpfs, `huge=within_size`** | 13.8-15.2 GB/s (early experiments). It needs no root, rounds a file up only to 4 KiB, and goes with its namespace. |

Freeing was the cost that we feared, and huge pages all but remove it: unlinking 10 MiB takes 30-40 µs,
against 513 µs with `huge=never`. It still has its own thread, since a task's leftovers can be any size.

The mount does not always go with the worker: one client's descriptor keeps the whole tmpfs. So a forked
janitor waits on a pidfd and unlinks everything. It never truncates, so a reader's mapping stays whole. A test
kills a worker that holds 30 MiB, and finds exactly the client's 2 MiB left.

## Getting a fetched file in
`crates/worker/examples/landing.rs` tries five ways in turn, 200 times. Median µs of the receiver's CPU for
10 MiB from a loopback `sendfile`, verified; two runs on a quiet machine, and one without huge pages.

| way | huge pages | none | then hashing it through a mapping |
|---|---|---|---|
| receive 256 KiB, hash, append | 2,841 / 3,024 | 4,154 | 1,466 / 1,555 |
| the same, file sized first | 3,280 / 3,417 | 4,159 | 742 / 782 |
| receive 2 MiB, hash, append | 2,935 / 2,994 | 4,847 | 551 / 571 |
| **size it, map it, receive into the mapping** | **2,264 / 2,300** | 5,721 | **470 / 476** |
| `splice`, then hash a mapping | 4,233 / 4,499 | 4,676 | 1,273 / 1,339 |

The early experiments had shown writing through a mapping to be the slowest way to make a file, so we expected
the small buffer to win. Here the mapping saves a whole copy, and wins as long as a fault brings 2 MiB. On
small pages it is the worst. So the whole huge pages of a file are received in place, and its tail, or all of a
small file, goes through the buffer. `splice` was the slowest on huge pages.

The last column was a surprise: **how a file was written sets what every later mapping of it costs**, by a
factor of three, presumably because small appends get small folios even on this mount. We cannot choose how a
task writes, so outputs were at first hashed by `read`, which took 850-1,320 µs on such files where a mapping took
550-1,555. We meant to find out how each file had been written. There was no need: the cost was the faults, and
with `MAP_POPULATE` a mapping wins however the file was written. Median µs of CPU to scan 9.3 MiB, two runs:

| written in pieces of | 2 MiB | 64 KiB | 4 KiB |
|---|---|---|---|
| `read` | 813 / 784 | 946 / 978 | 1,897 / 1,969 |
| **populated mapping** | 461 / 454 | 768 / 839 | 1,503 / 1,595 |

The example flatters, since its few files stay in cache. A real worker on the busy machine, fed by a scripted
leader with tasks that write 10 MiB, spent this much CPU on each task (200 tasks, two runs):

| input | worker, ms | holder, ms |
|---|---|---|
| local | 2.6 (hashing takes 1.8) | - |
| one remote file of 10 MiB | 10.7-12.1 | 3.4-3.5 |
| 32 remote files of 320 KiB | 12.2-13.3 | 3.4-3.7 |

The profile of the data threads is the kernel's copy out of the socket, then wake-ups, clearing pages and
hashing. A remote input costs about five times what all the rest of a task does, so placement matters more than
anything left to tune here, and many small files cost little more than one large one.

## Digesting an output
Profiles of the main job put hashing first among a worker's own costs, at about 1% of the machine, and mapping
and unmapping the outputs for it at another 0.45%.

**The hash.** We guessed that `twox_hash` was not using vectors. It does choose AVX2 at run time, but has no AVX-512
and does not prefetch. The C library has both, but its crate builds it for one instruction set. So the loop for long
inputs is our own (`core/model/xxh3.rs`), and a test holds it to the crate's digests at every length that matters.
GB/s on one core, over 256 KiB chunks; medians of five, from a throwaway harness:

| | AMD, one chunk | AMD, 10 MiB | AMD, 1 GiB | Intel (busy), 1 GiB |
|---|---|---|---|---|
| only adding up the words | 150 | 79 | 35 | 9.7 |
| `twox_hash` | 39 | 37 | 27 | 6.1 |
| AVX-512, step by step as specified | 41 | 40 | 30 | 6.3 |
| the same, four chunks interleaved, prefetching | 107 | 78 | 32 | 9.7 |
| AVX-512 with two sums | 131 | 74 | 32 | 7.5 |
| **the same, prefetching 4 KiB ahead** | 115 | 80 | 34 | 9.4 |

Wider vectors alone gained nothing. Interleaving chunks did, but keeping the products and the words in separate sums
gains as much and needs only one chunk. It now runs at the speed of memory, so all that is left is not to read the
bytes again, and we found no safe way to hash them while the task can still change them.

**Reaching the bytes.** Share of an 8-core AMD VM over 14 s of `pipelines`, %, one run each:

| | hashing | mapping, unmapping | `pread` | in all |
|---|---|---|---|---|
| `twox_hash`, all mapped | 1.11 | 0.43 | - | 1.54 |
| the new hash, all mapped | 0.80 | 0.44 | - | 1.24 |
| all read through one buffer | 0.33 | - | 0.92 | 1.25 |
| **huge pages mapped, the rest read** | 0.67 | about 0.1 | 0.23 | about 1.0 |

The cost of a mapping was its small pages, which are a file's tail and most of a shuffle. Outputs of 32 MiB or more are
also split among idle cores, if the kernel's count of running threads shows any ([io.md](io.md)). Hashing on the
slot's own thread, while the last bytes are in its cache, made no difference that the profile could show.

## Staying within the limit
The obvious limit is the tmpfs's own `size=`. But a task that meets it gets `ENOSPC`, and what it does next
would depend on what else the worker held, which no rebuild can repeat. So the tmpfs is 16 GiB larger than the
worker, and the worker does the limiting.

It counts no files. What is taken is what `statfs` says, plus what is reserved and not yet written, so scratch
files, rounding and dropped files that a client still maps are all included without being known. Reservations
are given strictly in order of arrival. While a task runs, its thread looks at `statfs` more often as less is
left (every 1 to 25 ms), and walks the task's folders only when memory is tight. A task that is over is paused,
and the leader is asked for room.

Against `dd if=/dev/zero bs=2M` in a worker that was three quarters full, the peak seen from outside was 1.016 to
1.031 of a 128 MiB limit, and 1.002 to 1.010 of 1 GiB (four runs each, load average about 10). That is polling,
not a guarantee: a worker that is not scheduled cannot pause anything. An attempt is therefore discarded if the
tmpfs was ever seen half way through its headroom, or if the worker did not look for 3 s.

One thing failed its test. A task that wrote to a file that it had unlinked was stopped, but was reported as
needing 3.9 MiB when it held over 8, since no walk can find such a file. The worker now adds what the task's
death frees.

## Between two tasks
At first slots were a semaphore: the thread of the task that had ended released it, which woke a data thread,
which woke a thread for the next task. In a traced `pipelines` run on an overloaded machine, a slot whose next
attempt was ready stood idle for 0.8 ms at the median and 1.8 ms on average. Now the slot's thread starts the
next attempt itself and hands the hashing to another. Median gap in µs, both builds running at the same time:

| input | semaphore | same thread |
|---|---|---|
| local | 254 / 279 | 101 / 95 |
| one remote file | 575 / 299 | 109 / 95 |
| 32 remote files | 994 / 1,041 | 322 / 280 |

## An idle worker
With one slot it has four threads and 1.9 MiB of anonymous memory; its janitor shares most of that. Its RSS is
19.4 MiB all the same, because the kernel maps in most of the pages around those that it touches in the one
large binary. All workers on a machine share those pages, but the figure leaves little room under the bar of
20 MiB, and it will follow the size of the binary.
