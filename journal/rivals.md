# The rivals, and how each was made fast

`./dev bench rivals` runs the main job, with its rack loss, on regrow and on four other ways to survive that. A
slow rival is the easiest way to a good ratio, so every doubt below was settled in the rival's favour.

## What is the same for all
The workload and its operator binary, the slots, the memory and the durable rate, all derived from one no-store
run as in `pipelines`. Each loses its fullest rack to `kill -9` when half of its tasks are done. (`pipelines` uses
half of a run with no fault, which would double this benchmark's length.) The clock starts with the cluster up
and the stored files loaded. Every kept output is read back afterwards and compared with the no-store run's.

No store reports its own costs. Memory is the growth of the kernel's `Shmem`, sampled ten times a second, and
`memory_bytes` is its peak. `network_bytes` is all that crossed loopback while the clock ran: copies, durable
storage and control messages. Both count other work on the machine. Peak memory says little of what a store
needs, since each fills what it is given with cache. Ray's never falls, because its store keeps its pages.

## Two copies, three copies and write-through
They run on regrow's own workers. An ordinary cluster is started and loaded; then its coordinator is killed, and
a rival leader in the benchmark takes over its port and its sessions (`crates/bench/src/rivals/copies`). So the
huge-page tmpfs, the transfers, the digests and the durable service are the same code, any gain there goes to
them too, and the product has no flag for them. A task is saved, and its readers may start, once each output is
on two or three racks, or is durable.

What they are spared:
- **The tracer and the trials.** Their recipe is `no_lineage`, so tasks get the namespaces only.
- **Consensus.** Their leader has no log, no disk and no followers, where regrow commits every task through Raft
  on three coordinators. A real store with copies would have to pay for that too.
- **Guessing.** Their leader knows each output's size and every future reader from the workload, so no attempt
  outgrows its reservation, and it evicts the copy that will be read last.

What was done to make them fast:
- Placement follows the core's: oldest job first, where the inputs are, one attempt ahead, idle slots take others'
  work, and an attempt stuck behind a straggler is recalled. Every copy is a home, so they have more choice.
- **A shuffle's transfer is its copy.** All of a reader's inputs are copied to the same workers, where the reader
  then runs. In a run of 5 jobs that wrote about 28 GB, two copies sent 30.0 GB and three 58.5 GB: hardly more than the
  copies themselves. regrow sent 8.3 GB.
- Copying happens while the slot runs its next task. Tasks that wait for copies do not count against starting
  another job, and jobs start until 70% of memory is pinned, not 50% (but see below for three copies).
- Stored inputs are durable from the start and are not copied. Kept outputs would fill all memory, so they go
  to durable storage in the background, uncompressed unless the link is behind. Then one copy stays while there is room.
  A file for whose copy no worker has room goes there too.
- After the loss, files short of a copy get another, and only tasks that were not yet saved run again.
- Write-through reads from memory, compresses whatever shrinks, packs a task's outputs into one object, and keeps
  32 uploads going. Each run prints the rate that it reached: 6.8 of 6.9 MB/s in the first.

Write-through would need a quarter of an hour, so **it runs the first eighth of the jobs** (8 of 64). Jobs differ
in size, so its jobs an hour and its network bytes are scaled to the whole workload by bytes written.

Not built: letting a reader start before its input is copied. If the only copy were then lost, the task would be
rerun and trusted to give the same bytes, which is lineage.

## Ray
Ray 2.60 from PyPI, with lineage reconstruction on and unlimited retries (`crates/bench/src/rivals/ray`). It runs
in its own network and PID namespaces, so it sees only loopback and ends with its driver. Each task starts the
operator, with no sandbox and no digests.

What it is given:
- **One node for each rack**, not each worker: four slots share one object store with four workers' memory, so
  what would be a transfer for the others is often none. A ninth node holds the head and is never killed.
- **Durable storage for nothing.** Stored inputs are read in place from a local folder, and kept outputs are written
  straight to it, with no throttle, network or sync. Were those objects, the loss of a rack would have Ray rerun
  the finished jobs, since it has no checkpoints. Its spilling goes to local disk, unthrottled too.
- Memory beside its share, for the files of running tasks and for its Python processes.

What was done to make it fast:
- The operator needs files, and an object is a range in Ray's arena. So an input is written once to a tmpfs, and an
  output is mapped and handed over as an out-of-band buffer, which Ray copies once. Both the tmpfs and the arena
  are on huge pages. A program written for Ray would save those two copies, but would not be the same program.
- A node holds twice as many tasks as it has slots, and a pipe of tokens lets only one operator run in each slot.
  So leasing and copying overlap with running, as our one attempt ahead does.
- Ray has no priorities, so the driver admits jobs, oldest first, and hands each over whole.
- **Each job stays on one rack**, two at a time, by soft affinity; the last jobs may stray to idle racks. Shuffles
  then cross no network, and a lost rack costs two jobs, not a piece of every job. We first left placement to Ray.
  Side by side, with 9 jobs on 8 slots in 3 nodes of a heavily loaded machine:

  | | seconds | network | raylets' CPU | tasks run, for 4,163 |
  |---|--:|--:|--:|--:|
  | Ray's own placement | 96.0 | 9.5 GB | 45 s | 5,025 |
  | a job on a rack | 72.5 | 2.8 GB | 32 s | 4,671 |

- One driver's event thread took 1.7 ms for each task, which would have capped a full run near 570 tasks a second.
  So jobs are submitted by one actor for each rack, on the head.
- A dead node is noticed in about 0.3 s. Workers are started before the clock and never retired. Task events,
  metrics, the dashboard, usage statistics and the memory monitor are off.

Larger transfer chunks, fewer RPC threads and a higher spread threshold, tried together, changed nothing: 18.8 ms
of raylet for each task against 19.1. What is left is CPU. Beside an operator's 53 ms, a task cost about 12 ms in its
Python worker (with the two copies), 7 ms in raylets and 4 ms in its owner, on that loaded machine.

## The first run to the end
Commit `4e29d88`, seed 101, on an 8-core VM: 8 workers of 497 MiB, 16 jobs, 115 MB/s of durable storage. It took 11 minutes.

| | seconds | share of no store | regrow over it | bar | peak GB | network GB | idle, % |
|---|--:|--:|--:|--:|--:|--:|--:|
| regrow | 72.8 | 0.624 | | | 3.3 | 24 | 6 |
| two copies | 77.7 | 0.585 | **1.07** | 1.1 | 4.0 | 99 | 8 |
| three copies | 124.6 | 0.365 | 1.71, but see below | 1.3 | 4.0 | 189 | 33 |
| write-through, 2 jobs | 80.2 | 0.070 | 8.98 | 4 | 1.3 | 93 | 85 |
| Ray | 103.7 | 0.439 | 1.42 | 1.25 | 4.5 | 50 | 16 |

With 8 slots each of Ray's nodes has one, so a job that stays on its rack runs one task at a time, and the last jobs
leave cores idle. That is probably its worst size.

**Three copies were not at their best.** A third of the machine was idle: jobs that had started outgrew memory, and files
with no room for a copy waited for the link. Starting more jobs, which we had done as a favour, made that worse. The
share of no store with 8 jobs, by how much memory may be pinned when another job starts, one run a figure:

| pinned at most | 25% | 35% | 50% | 70% | 85% |
|---|--:|--:|--:|--:|--:|
| three copies | 0.53 | 0.47 | 0.54, 0.44 | 0.43 | 0.39 |
| two copies | | 0.71 | 0.65 | 0.69 | |

So three copies now stop at 50%, and the 1.71 above is too kind to us, perhaps by a sixth. Two copies had room either way.

## Why two copies are a draw
Seed 102 gave 0.94. These are samples of the whole machine for 30 s of each of its runs, as CPU for every 100 units of
the programs' own code:

| | no store | regrow | two copies |
|---|--:|--:|--:|
| the programs' kernel time and C library, with their side of each trap | 11.9 | 14.3 | 11.4 |
| launching, and the tracer | 1.0 | 9.8 | 3.5 |
| coordinators, the log, and the nodes' main threads | | 7.0 | 1.8 |
| the durable service, uploads, and the rival's leader | | 3.6 | 3.7 |
| fetching, serving and hashing | | 8.4 | 25.4 |
| all, with the programs and the rest | 113 | 144 | 148 |

The second copy costs 17 units. Pinning costs us 9, and consensus, which the rival is spared, 5. Scheduling is not the
cause: our slots were busy 7.7 of 8 before the loss and 6.8 of 7 after it, and 2% of the tasks were rebuilt. It follows
that a cheaper transfer helps the rival three times as much as it helps us.

We guessed that the rival gained from the dead rack's core, which stays in the machine: it copies outside its slots,
where our tracer works inside them. So we confined every process to 7 cores at the kill. With 8 jobs and two seeds that
gave 0.99 and 0.91, against 0.94 and 0.93 without. If the guess is right, the effect is smaller than the noise.

## Where two copies win
Their cost is for each byte, and ours for each task. One run of each on the same VM and code, with `--task-size`, which
scales the budget and the memory too (the two smallest have more memory than Marlow's ratios give):

| median task | 256 KiB, 2 ms | 1 MiB, 4 ms | 3 MiB, 10 ms | 10 MiB, 35 to 45 ms | 30 MiB, 109 ms |
|---|--:|--:|--:|--:|--:|
| regrow's share | 0.25 | 0.37 | 0.53 | 0.62 to 0.68 | 0.77 |
| two copies' share | 0.49 | 0.52 | 0.62 | 0.59 to 0.73 | 0.76 |
| regrow over two copies | 0.51 | 0.72 | 0.85 | 0.93 to 1.07, four runs | 1.01 |

**So two copies win for stages whose tasks are shorter than about 30 ms**, and on one machine, where a copy costs only
CPU, longer ones are a draw. This also explains the 0.4 to 0.7 of the first small runs, which we had put down to noise.
CPU for each byte was not varied; more of it would shrink both sides' costs, and move every ratio towards 1.

We did not build a choice for each stage. Copies in memory do not lower exposure, which assumes that all memory is lost.
So a stage that skipped the tracer would have to be durable before it was saved, and that is write-through.

## With the read-back on the clock
regrow regrows a lost or evicted result only when it is read, which was off the clock. Now every run is also given with
the reading of all kept outputs on it. At first that looked harmless, 0.98 against 0.94, but only because the rival
dropped every copy of a result once it was durable, and had to read all through the throttled link. Now it keeps one while
there is room. In five runs of 8 jobs regrow was then at **0.81 to 0.94** of two copies, against 0.91 to 1.01 without the
read-back. The rival drops each intermediate file when it has been read, and so has the room. regrow's memory is fuller,
2.5 GB on average against 1.6, and it evicts results.

## At full size, after the speed work
Commit `4338979` on a 32-core AMD VM running nothing else, three seeds. Each worker now has a core of its own, the rivals' too.
No job failed and no output was wrong. Memory is the peak.

| | share | regrow over it | bar | the same with the read-back | memory, GB | network, GB |
|---|---|---|--:|---|--:|--:|
| regrow | 0.79, 0.80, 0.86 | | | | 11.4 to 11.8 | 82 to 88 |
| two copies | 0.80, 0.78, 0.72 | **0.99, 1.03**, 1.19 | 1.1 | 0.87, 0.95, 1.06 | 10.3 to 10.7 | 390 to 404 |
| three copies | 0.71, 0.69, 0.68 | **1.11, 1.17, 1.26** | 1.3 | 1.01, 1.09, 1.16 | 11.6 to 12.3 | 737 to 766 |
| write-through | 0.08 | 10.2, 10.0, 10.8 | 4 | 8.1, 7.5, 8.5 | 3.3 to 3.4 | 345 to 367 |
| Ray | 0.64, 0.61, 0.58 | **1.23**, 1.32, 1.47 | 1.25 | 0.99, 1.00, 1.17 | 8.7 to 9.6 | 19 to 34 |

**Three of the four bars are missed.** The rivals with copies gained from nearly all of the speed work, as the profile above
said they would: they share our transfers, hashing and launcher. One more copy over loopback now costs about a tenth of the share,
and our tracer, log and checkpoints cost about as much ([main-job-speed.md](main-job-speed.md) has the profile). Losing a rack at half
time caps any share at about 0.93, so 1.3 times three copies, which is 0.90, would leave 3% for all that the store does.
What lineage does save is network: 4.5 times fewer bytes than two copies. That shows where bytes cost something
([separate-machines.md](separate-machines.md)). The sweep of task sizes above was not repeated.

## The last check
Commit `4d70ba4` on a 32-core AMD EPYC VM running nothing else, with the seeds 4228967994, 3963553971 and 3142849488. No job failed and no
output was wrong.

| | share | regrow over it | bar | the same with the read-back | memory, GB | network, GB |
|---|---|---|--:|---|--:|--:|
| regrow | 0.86, 0.77, 0.89 | | | | 11.1 to 11.6 | 81 to 83 |
| two copies | 0.80, 0.74, 0.76 | **1.07, 1.05**, 1.17 | 1.1 | 0.99, 0.93, 0.99 | 10.2 to 11.2 | 383 to 404 |
| three copies | 0.71, 0.64, 0.68 | **1.21, 1.20**, 1.32 | 1.3 | 1.14, 1.10, 1.14 | 11.7 to 12.2 | 714 to 761 |
| write-through | 0.08, 0.08, 0.09 | 10.6, 9.6, 10.4 | 4 | 8.6, 7.7, 7.9 | 2.3 to 4.4 | 326 to 339 |
| Ray | 0.61, 0.57, 0.56 | 1.40, 1.36, 1.60 | 1.25 | 1.13, 1.10, 1.22 | 8.8 to 9.1 | 21 to 30 |

Both bars for copies are still missed, in two runs of three. Ray's is now met, but the ranges overlap those above, and the two commits
were not timed in turn, so this shows no gain.
