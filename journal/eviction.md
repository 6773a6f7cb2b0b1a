# What a full worker gives up first

**Problem.** Memory is 1.2 budgets of writes, so a busy worker is always full, mostly of deleted files. What
it drops decides what the next failure costs, and whether data that does not fit moves or thrashes.

**The order** is `Cost` in `core/leader/workers/eviction.rs`: deleted files, spare copies, durable files, the durable
*roots* that a rebuild would start from, durable files that a task will read, recomputable files that nobody
waits for, a job's small stages and then its next cut ([checkpoint-choice.md](checkpoint-choice.md)),
and last what must be checkpointed first.

## Deleted ancestors, and roots

In the simulator, on the workload of [recovery-order.md](recovery-order.md), four seeds summed:

| | readers' p99, in budgets | read from storage | time | with no readers: reruns | time |
|---|---|---|---|---|---|
| Drop deleted files at once | 2.13 | 10.3 GiB | 163.8 s | 13,165 | 142.3 s |
| Keep them; least recently used goes first | 1.68 | 8.6 GiB | 130.7 s | 2,497 | 109.2 s |
| **Chosen:** the same, but roots stay | 1.41 | 4.8 GiB | 124.9 s | 2,763 | 109.8 s |

Deleted ancestors are worth keeping: with them a lost rack costs a slice of each stage, and without them
every shuffle widens the rebuild to all of it.

A durable file looks free to drop, and a cut is its lineage's oldest file, so it went first. That was our
wrong guess. The link reads a stage back 17.5 times more slowly than the cluster's slots can
write one. In the first real run, one failure read 262 MiB of evicted cuts at 60 MB/s, on a budget of 1.4 s. Keeping
roots leaves less room for ancestors, so there are 11 to 20% more reruns, and readers still wait less. A
checkpoint that is read back is now kept, too.

## A shuffle of twice memory

`./dev bench pressure` passed at once, but one run took 30 s to read back 128 MiB of results. They were
recomputable and nobody was waiting for them, so they had been evicted, and regrowing them read the shuffle
from storage again. A file under half the size of its inputs is now checkpointed before it is dropped, unless
storage is failing. On real processes reading back then took 2.7 s. Simulated, with 8 workers of 64 MiB, one
of them lost, and a link of 64 MB/s:

| | job | reading back | reruns | written | read |
|---|---|---|---|---|---|
| Evict small results | 28.0 s | 16.7 s | 356 | 935 MiB | 1,484 MiB |
| **Chosen:** checkpoint them | 27.5 s | 0.2 s | 8 | 990 MiB | 850 MiB |

Most of the 1 GiB shuffle still crosses the link both ways, where a little over half would have to. Each task
here takes a quarter of a worker, and two are reserved for at a time. Holding the second back while memory is
full saved 7% of the time on an earlier core, which did not seem worth another rule.

## Staying within the limit

The benchmark samples each worker's tmpfs through `/proc` every millisecond or so. The highest reading was
1.002 times the limit, while a client mapped deleted files of an eighth of memory. One of 798 was the gauge's own
bug: while a killed worker's mounts are torn down, the path leads to the disk below.
