# The main job, and how it is measured

## The job and the target
Many concurrent pipelines whose stages are ordinary programs, while durable storage absorbs 1/17.5 of
what they write and a rack dies. The number is **verified jobs an hour in the run that loses a rack, as a
share of the same programs on plain memory files with no store at all**. The target is 0.80 with no fault
and 0.70 with the rack lost. (Losing 1 rack of 8 at half time caps the second at 0.93 of the first.)

We chose a share, not GB/s, because a store that writes fast can still lose its time in starting tasks,
committing, fetching or waiting for checkpoints, and jobs an hour counts all of those. We chose no store as
the reference because no store can beat it, and because both runs are made within minutes on one machine, so
the ratio travels between machines where the absolute figure does not.

`./dev bench pipelines` measures it. Its first table prints the workload as it really ran beside what is
asked of it. All figures below are from a shared 32-core VM with builds running beside them.

## The workload
`crates/bench/src/workload/draw.rs` has every distribution. The choices that were ours to make:

| choice | what, and why |
|---|---|
| Stage sizes | Tasks a stage (median 7.5, sigma 0.6, 2 to 32) times bytes a task (median 10 MiB, sigma 0.7). A product of log-normals is one; after truncation its sigma is about 0.8. |
| Truncation | Bytes a task are cut at a quarter and at four times the median, which is two sigmas each way. A skewed partition is at most 80 MiB. So a task's files are at most 160 MiB, about a third of a worker on 32 cores. |
| Skew | One partition of every shuffle is 3 times each other. Its merge is a straggler, and the next stage evens it out. Letting skew last until the next shuffle would make nearly every stage's charge that of a straggler, and so, by our estimate, double the budget and the memory derived from it. |
| Incompressible half | By job, not by stage, or a checkpointer could always find a compressible cut. Each job takes whichever format has fewer bytes so far. |
| Inputs | Of four jobs, one has an upload of its own, two read a Zipf-chosen shared data set, and one reads a stage of one of the 8 jobs before it. About one stage in six joins a Zipf-chosen 4 MiB table. |
| Kept outputs | Last stages and handed-off stages, of ordinary sizes: 2.1 GiB for 16 jobs. At full size that is over half of the cluster's memory, so they have to be checkpointed or evicted as the run goes. |
| Arrival | All jobs at once, so a job's time includes its wait behind older ones. |

One thing flatters us: bytes a task are drawn afresh for each stage, so a cheap cut is never far away. Only
the task count, which lasts from shuffle to shuffle, makes neighbouring stages alike.

**Verification has to be able to fail.** A filter that drops a damaged row would hide the damage. So each
operator first checksums all its inputs and salts every row that it writes with the result: one wrong bit
anywhere changes every row of the job's final output. Outputs are read back in full after the clock stops and
compared by BLAKE3, which is not the digest that the store checks with. A job with a wrong or missing output
does not count. The store may leave a lost output that no task reads until it is read back, so the table shows
how long that took and how many tasks it reran (in a run of 16 jobs: 1.7 s and 141, beside 202 on the clock).

**The rack** is the one with the most memory in use, at half of the time that the run with no fault took. Its
workers get `kill -9` and stay dead. A coordinator in that rack is spared: losing the leader is a measure of its own.

**The ratio does not cancel noise that changes within a run.** With builds starting and ending beside it, a run
of 16 jobs gave a share of 1.18, and 1.36 with the rack lost; its median task had taken 107 ms with no store. So
the benchmark warns when it starts on a busy machine, and a run whose median task is far from 50 ms is suspect.

## Calibrating the operators
10 MiB in 50 ms is about 600 ns for a 128-byte row, far more than sorting or merging takes, and spinning was
ruled out. So each row gets the kind of work that makes real stages slow: text is split into words that are
replaced from a dictionary, and sealed rows are decrypted and encrypted again with ChaCha20. Both are scalar
code, so that a sandbox that hides AVX-512 does not change the program's speed.

CPU ms to write 10 MiB, alone on the machine, median of 7, on a huge-page tmpfs (and on `/dev/shm`):

| | map | filter | sort | join | partition | merge | aggregate |
|---|---|---|---|---|---|---|---|
| text | 39 (36) | 32 (36) | 37 (41) | 32 (46) | 36 (51) | 33 (37) | 36 (42) |
| sealed | 45 (49) | 49 (50) | 54 (69) | 46 (52) | 51 (64) | 46 (51) | 56 (74) |

That looked too fast for text, and we nearly added work. But with all 32 slots busy the median task took 47 to
51 ms for text and 61 to 65 ms sealed, so we left it. Starting an operator that does nothing costs 1.05 ms.

A dictionary of 1,024 words compressed too well: 2.01x with LZ4, where early experiments got 1.8x on real text.
With 4,096 words it is 1.70x. Each word is drawn afresh from a hash of the words before it, so the ratio does not
drift over 60 stages. Sealed rows give 1.00x with LZ4 and with zstd.

The write buffer hardly matters. CPU ms for one sealed map, with freeing its output, median of 25, alternately:

| buffer | 128 KiB | 256 KiB | 512 KiB | 2 MiB | 2 MiB on a huge page |
|---|---|---|---|---|---|
| huge-page tmpfs | 45.1 | 44.8 | 45.2 | 46.8 | 44.9 |
| `/dev/shm` | 49.8 | 49.6 | 49.9 | 51.6 | 50.4 |

We took the last, because only a write that fills a huge page can be given one.

## Making the baseline as fast as it can be
A slow baseline is the easiest way to a good share. Ours works out every command line and folder before the
clock starts. It has one thread a slot, which takes the oldest job's first task whose own inputs exist, starts it
with `posix_spawn` and an empty environment, releases its readers, and only then deletes what it consumed.

Three other designs were timed against it: 3 jobs on 8 slots confined to 8 cores, four rounds, alternately. Other
load moved the times by 20%, so the second line divides each by that run's median sealed task.

| | as shipped | delete on another thread | deepest stage first | each slot pinned to a core |
|---|---|---|---|---|
| seconds | 13.3, 12.9, 11.0, 11.6 | 12.5, 12.3, 11.3, 13.4 | 12.2, 12.6, 11.7, 12.4 | 12.9, 11.4, 11.1, 11.6 |
| in median tasks | 199, 200, 199, 204 | 199, 209, 206, 204 | 206, 206, 211, 207 | 209, 201, 203, 198 |

None won. With every core busy, a deleting thread only moves the cost. We expected deepest-first to gain from
warm caches; it was about 3% slower, probably because it leaves a shuffle's last chain to run alone. The
benchmark prints how much of the time the baseline's slots spent inside tasks, which bounds what any better
scheduler could win: 99.1% on 2 slots.

## A trap in this kind of VM
The first no-store run was once 10% slower than the second, so we meant to add a warm-up that touches memory.
Writing 8 GB to a fresh huge-page tmpfs ran at 0.46 GB/s, again at once at 2.7 GB/s, and after a pause of 10 s at
0.89 GB/s. The VM's balloon reports free pages to its host, and a page that has been free for a few seconds must
be faulted in there again. So a warm-up would not last, and there is none. Every run pays for the memory that it
grows into: for the baseline's 10 GB or so, about 20 of 1,700 core-seconds.

## Does the order of the runs matter?
The run that lost a rack always came last, and twice beat the one that did not. We suspected warm memory or a warm page
cache. Seconds for 8 jobs of one seed on an 8-core VM, in two orders, one straight after the other:

| first | second | third | fourth | fifth | last |
|---|---|---|---|---|---|
| no store 16.6 | no fault 23.2 | rack lost 26.6 | rack lost 27.5 | no fault 29.8 | no store 19.7 |
| no store 19.3 | rack lost 32.2 | no fault 29.2 | no fault 29.3 | rack lost 34.6 | no store 21.2 |

No run gained from coming later. Instead the VM itself slowed, by 19% and 10% between the two runs with no store, while
its host's load presumably grew. Each order is symmetric, which cancels a steady drift: the loss cost 2% in the first and 14%
in the second. So drift alone can make a run with a loss beat one without, as it did in the first row, and it moves a share
by more than most of our changes do. We have not repeated this on 32 cores.

Now the seed decides which of regrow's two runs comes first. When the loss comes first there is no time to halve, so it
comes when half of the tasks are saved. `--only` takes any order, and `--only regrow,no-store` shows the drift.

The shares are also given with the read-back on the clock, as `with_read_back`. In these eight runs that took 0.05 to 0.10
off a share.
