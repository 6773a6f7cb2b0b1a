# What coordinators and checkpoints cost the main job

## The problem
Every core is busy with tasks, so all that the store does beside them comes out of the jobs. A profile of the
whole 32-core machine under `pipelines` (a compiler had a fifth of it at the time) gave, as shares of the machine:

| | |
|---|---|
| the durable service | 1.3% |
| the three coordinators | 1.3% |
| workers' control threads | 0.4% |
| workers' uploads: the copy to the socket and its CRC alone | 0.5% |

That is less than the 6% of [main-job-speed.md](main-job-speed.md), which was measured on other processors, in
`recovery`. On 8 cores the coordinators take 5%, since a commit costs the same however few tasks it carries.

Unless said otherwise, figures below are from an 8-core AMD VM, with `pipelines --jobs 10 --task-size 6MiB`
(about 190 tasks a second) and `perf record -a`. The same task's time drifted between 33 and 45 ms from run to run
there, so `share` cannot rank gains of a percent or two, and **we claim no figure for it**. Shares of the machine
repeat to about a tenth of their value.

## Commits: make fewer
A commit costs over a millisecond across three processes, and has no hot spot: the largest function of ours had 3%.
It is a dozen wake-ups, each of cold code. So we did not tune it, and made fewer.

**A commit lingers while nothing waits for it.** The core knows when something does (`core/leader/outgoing.rs`): a
client, a slot with no attempt that it has heard of, a worker short of memory, or a job at the gate. Two alternating
rounds:

| lingering | commits that saved a task | coordinators, % of the machine | exit to saved, ms | a slot's gap between tasks, ms |
|---|---|---|---|---|
| none | 3,767, 3,796 | 5.2, 5.2 | 5.4, 5.3 | 1.8, 1.7 |
| **12 ms** | 1,554, 1,472 | 3.0, 3.0 | 12.7, 12.1 | 2.2, 2.3 |
| 30 ms | 1,056, 1,101 | 2.4, 2.3 | 14.7, 15.0 | 2.4, 2.7 |

It is not free. A slot whose task ends while its next is lingering waits for a whole commit. Where coordinators
share the tasks' cores, other work fills that gap; where they do not, it would be pure loss. So a leader lingers only
while the kernel says that its own thread waits for a core (`coordinator/leader/crowding.rs`). We took 12 ms, since
what 30 saves in CPU it loses in gaps. A fixed 4 ms between commits, tried first, removed only a tenth of them.

**Followers hear of commits every 50 ms**, and apply many entries at once. They answer no reads, so only a failover
pays, with 50 ms more of entries to apply. Their applying threads went from 35 to 5 ms of CPU a second, and their
main threads from 133 to 99.

## Latency: mostly not what we thought
From a task's exit to its being saved took 5.4 ms, hashing aside, and 18 ms on the 32 cores with the compiler. We
expected the wait for a core to be most of that. Each wake-up waits 0.2 ms on average, and a commit has about a dozen,
three of them inside one `fdatasync`. One run each, before lingering:

| | exit to saved, mean, ms |
|---|---|
| as it was | 5.5 |
| **coordinators' threads with a slice of 0.1 ms** | 4.5 |
| workers' threads too | 4.7, 4.4 |
| and tasks with a slice of 20 ms | 4.8 |
| and tasks under `SCHED_IDLE` instead | 4.7 |
| only tasks under `SCHED_IDLE` | 6.2 |

Only the first is kept. A task's priority probably does so little because each node has its own session, and the
kernel's autogroups divide a core between sessions before they look at threads. For the same reason `nice` does not
protect a benchmark from a build in another session.

It also mattered less than we thought. With a task waiting behind each running one, the machine was 1% idle, so the
time from an exit to the start of the reader (median 57 ms) was mostly that of the task ahead of it.

**Where latency did cost something** was not a slot. A stage's width counts only the time in which its tasks certainly
ran, reckoned from when each was sent, and that was taken to be when the core decided on it. So each task lost a commit's
time, stages seemed narrow, and their charges high. We looked because, with lingering, tasks held at the gate were 280
to 450 of 4,526 in three runs, where they had been about 270. Attempts are now dated when their batch is committed, and 150
and 260 were held in two runs.

## The way to durable storage
Eight writers of 8 MiB objects at 300 MB/s, beside eight busy loops. CPU-s/GB, in three alternating rounds:

| | the service | its switches a GB | the writer |
|---|---|---|---|
| before | 1.41, 1.24, 1.40 | 13,600 | 0.64, 0.53, 0.55 |
| the service's changes | 0.92, 0.88, 0.96 | 5,600 | 0.65, 0.58, 0.58 |
| and the writer's | 0.77, 0.80, 0.85 | 3,900 | 0.45, 0.38, 0.40 |

The rate was 292 to 298 MB/s throughout. The files were in small pages, which is the writer's worse case.

- **The service** has one thread for each 400 MB/s, not one for each core. It copies and checksums a piece before the
  throttle's wait, while it is in cache. Its buffers are huge pages, and are used again. The throttle's waits end on a
  common beat of 10 ms, which a small write may have to wait for. We expected the cache to matter most, but with those
  changes alone the service's share hardly moved (1.4 to 1.6% before, 1.2 to 1.4% after): its cost is in waking.
- **The writer** uses `sendfile`. object_store and hyper pass only bytes, so the socket recognises those of a mapped file
  by their address. That took sockets of our own, which also lets them avoid BBR's pacing
  ([client-fetch-path.md](client-fetch-path.md)). The two were not timed apart. TLS goes through reqwest, as before.
- **Every check stays.** The second digest and the CRC read the same bytes, but one guards the memory and the other the
  way in, and object_store offers no way to compute both in one pass.

## zstd, not LZ4
Early experiments had zstd slower than LZ4. Its fast levels are not, but they turn Huffman coding off. With it turned
back on, in chunks of 256 KiB, on a busy machine, the best of four: ratio, MB/s, and CPU-s for each GB saved.

| | LZ4 (lz4_flex) | zstd -1 | **zstd -8** | zstd -128 |
|---|---|---|---|---|
| the benchmark's text | 1.70, 216, 11.3 | 2.44, 227, 7.5 | 2.05, 346, 5.7 | 1.67, 642, 3.9 |
| CSV | 1.72, 271, 8.8 | 2.80, 230, 6.8 | 2.48, 409, 4.1 | 1.96, 689, 3.0 |
| JSON lines | 3.32, 475, 3.0 | 5.79, 305, 4.0 | 4.59, 414, 3.1 | 1.81, 456, 4.9 |
| Python source | 2.66, 342, 4.7 | 3.84, 287, 4.7 | 2.92, 372, 4.1 | 1.84, 639, 3.4 |
| an executable | 1.68, 362, 6.8 | 2.21, 300, 6.1 | 1.74, 449, 5.2 | 1.37, 623, 5.9 |

Level -128 is the cheapest on our own benchmark, and far the worst on JSON. Level -8 shrinks all five more than LZ4,
for the same CPU a byte saved or as little as half. When the link is short and CPU is not, we use -1. Decoding is slower:
1.0 to 1.1 GB/s against 1.6 to 2.6. This is version 2 of the format, and version 1 is refused.

## In all, and the goal that was missed
The main job's 32 workers on those 8 cores, with tasks of 2.5 MiB (280 to 380 a second), in three alternating pairs.
CPU-ms for each task, from the kernel's counts for each thread. "After" also has the lanes that were added meanwhile.

| | before | after |
|---|---|---|
| the three coordinators | 1.48, 1.34, 1.41 | 1.02, 0.89, 0.77 |
| the durable service | 0.55, 0.51, 0.42 | 0.40, 0.30, 0.31 |
| workers' control threads | 0.53, 0.44, 0.40 | 0.43, 0.38, 0.36 |
| exit to saved, mean, ms | 19.8, 17.2, 15.4 | 21.9, 20.3, 18.5 |

That is a third less. The goal was 1.5% of the 32-core machine for all this and the uploads. The profile has not been
repeated there, but these ratios make the 3.5% at the top about 2.3%. What is left is flat: a wake-up for each message,
and two copies and a CRC for each byte in the service. A task is also saved later than before, by choice.

`metadata` at a million files and 200 workers, on the same VM, with lingering and without, twice each: 220,000 and 202,000
commits a second against 198,000 and 206,000, and a `commit_p99_ms` of 8.4 and 7.2 against 8.1 and 6.2. Filling was slower
in both pairs: 253,000 and 229,000 files a second against 277,000 and 254,000.

## Tried or weighed, and left
- **Fat LTO with one codegen unit** took about a tenth off the coordinators' main threads and the workers' control threads
  (three alternating pairs; 0.3% of 8 cores), and nothing that we could see off a run. It would make every edit of the
  core a whole-program link, in our only profile.
- **A log file of our own**, written in place, would spare one of the three waits in an `fdatasync`. After lingering, the
  three logs' threads are 0.6% of 8 cores, and a third of that is not worth owning a log's recovery. Not built.
- **Entries on a gRPC stream**, and **sending to only a majority at first**: not built, for gains that we put at a
  tenth of a percent of 32 cores each.
