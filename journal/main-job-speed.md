# Where the main job's time goes

Figures are from `./dev bench pipelines` on a 32-core AMD VM running nothing else, unless said otherwise.
The same commit and seed vary by about 0.03 in `share`, so single runs rank only large differences.
[baseline.md](baseline.md) has the full-size runs.

## First: too many jobs at once
The first baseline had a `share` of 0.66 to 0.75, with up to 18% of the machine idle. The clue was not the
idle time but the median job, which ended at 50 s of 65 where with no store it ended at 27 s of 49. Nearly
all the jobs were running at once, each on a slot or two. That made stages narrow, so charges were high, so
cuts were frequent, so the link was full and the gate closed. It also made a rack's loss rerun 1,400 tasks.

A job was started whenever any worker had room, and while the first trials ran, all of them had. Now jobs
start only while there are fewer than a set number of runs for each slot. With the cheapest cut in place of
Edge, on 40 jobs and one seed, one run each:

| runs a slot | share | held at the gate | slots with no task, % | mean task, ms | mean charge, ms |
|---|---|---|---|---|---|
| 1.5 | 0.766 | 212 | 3.5 | 74.9 | 159 |
| **2** | 0.799 | 567 | 4.2 | 71.5 | 160 |
| 2.6 | 0.800 | 854 | 4.0 | 72.4 | 170 |
| 2, with cuts started two stages earlier | 0.746 | 647 | 3.4 | 77.2 | 175 |
| 2, losing a rack | 0.776 | 405 | 2.1 | 70.6 | 161 |

We took 2, which is one running and one waiting on each worker. The evidence is weak: slots were 95 to 98% busy
in mid-run in every row, and the shares follow the mean task's time, which drifts from run to run. What the table
does show is that scheduling is no longer the limit, and that the rack's loss now reran about 100 tasks.

A stage's charge is still 160 ms where with no store it is 92, partly because tasks are slower and partly because
a task that waits behind another makes its stage narrower. So regrow needs a cut about every 12 stages, not 20,
and the link stays nearly full. That is why some final outputs are still evicted before spare bandwidth reaches
them, and are regrown when they are read back, after the clock has stopped. The benchmark prints how many.

## Then: CPU
Samples over the whole machine for 6 s, under the same workload in `./dev bench recovery`:

| | share of the machine |
|---|---|
| the programs, with their side of each trap | 71% |
| workers: fetching, serving, hashing, uploading | 7% |
| sandbox launchers and tracers | 7% |
| coordinators and the durable service | 6% |
| idle | 9% |

- **A launch makes 81 stops**, 61 of them `CPUID` and `RDTSC` in the C library's start-up. Much of their cost was
  waking another core. The tracer shared the task's core for a fixed 3 ms, which on this machine is less than a
  launch. It now stays until the traps stop. On 16 jobs, timed alternately: 20.8, 19.5 and 18.4 s before, and
  17.3, 18.9 and 17.8 s after. It won each pair, but the ranges overlap, and so do the shares (0.69 to 0.72, and
  0.70 to 0.77). We kept it, and do not claim a figure for it.
- **Compression** was a fifth of the workers' CPU in a run with a slow link, although every slot was busy and the
  link was not what jobs waited for. A worker cannot know that, so the leader now says whether to compress.
- **Hashing** through a populated mapping saves 15 to 40% of its cost ([memory-tier.md](memory-tier.md)).
- **Fetching** is about a fifth of the bytes, which is what a shuffle every fifth stage must move.

## Then: each of those in turn
Four entries follow that table: [launch-cost.md](launch-cost.md) for the tracer, [background-cost.md](background-cost.md) for
coordinators and checkpoints, [memory-tier.md](memory-tier.md) and [client-fetch-path.md](client-fetch-path.md) for hashing and fetching.
[lanes.md](lanes.md) is about the link, which a faster store would otherwise have filled.

Hashing ([memory-tier.md](memory-tier.md)) and transfers ([client-fetch-path.md](client-fetch-path.md)), before and
after (`2371759`, `9737dd0`). Share of an 8-core AMD VM over 14 s of the same workload, %, three alternating pairs:

| | before | after |
|---|---|---|
| hashing | 1.05, 1.05, 1.05 | 0.74, 0.72, 0.76 |
| mapping, unmapping and reading outputs | 0.43, 0.46, 0.45 | about 0.3 |
| receiving, and writing what was buffered | 1.06, 1.17, 1.14 | 0.62, 0.68, 0.62 |
| `sendfile` | 0.72, 0.69, 0.75 | 0.49, 0.43, 0.48 |
| all of the workers' data threads, checkpoints included | 5.6, 6.2, 5.9 | 4.5, 4.3, 4.4 |

That is 1.5% of the machine, which is less than `share` varies, so we claim no figure for that. What is left is mostly
reading each output once at the speed of memory, and copying each fetched byte once.

## Then: cores that idle while every slot is busy
That left the 9% of idle time, which we had put down to scheduling. It was the kernel's, not ours. In mid-run a trace
had 96% of the slots running a task while `perf` had 6.5% of the machine idle, although all the store's own work
wanted a core too. So tasks were sharing cores. The same thing had been in plain sight in [baseline.md](baseline.md), as
the runs that were *faster* with a rack lost: with four cores to spare, fewer tasks collided.

32 jobs, one seed, timed alternately, two runs each:

| | share | idle in mid-run | mean task, ms |
|---|--:|--:|--:|
| the kernel places everything | 0.812, 0.817 | 6.6%, 7.2% | 69.6, 67.9 |
| each worker's tasks on one core, its own threads anywhere | 0.779, 0.790 | 6.7%, 7.0% | 69.6, 69.1 |
| **each worker, with its tasks, on one core** | 0.857, 0.852 | 1.4%, 1.7% | 62.9, 62.0 |

We expected the second row to win, since it lets fetching and hashing use any gap. It gained nothing. Our guess is that a
task's start and end pass through several of its worker's threads, each of which may then wait on some other busy core while
its own stands idle; we did not confirm that. The local launcher now deals out cores when eight or more workers' slots come to exactly the machine's.

It costs a rack's loss more, and rightly: a dead worker's core no longer does any of the other workers' fetching or hashing.
Coordinators and the durable service, some 2% of the machine, still use it. The rivals with copies run on the same workers.
It does nothing for one worker with many slots, as on a real machine. With tasks of 50 ms that may have the same
idle time, which we have not measured.

## Compressing so that results become durable in time: no gain
Some 1,000 of 28,800 tasks run again when results are read back, because those were evicted before spare bandwidth reached
them. By our arithmetic, compressing whenever such files pile up would cost a third of the CPU of those reruns. Full
size, one seed, timed alternately (the commit "Compress checkpoints while long-lived files pile up"):

| | time, s | reruns on read-back | time with the read-back, s |
|---|--:|--:|--:|
| as it is | 63.1, 61.4 | 1,019, 883 | 79.3, 75.4 |
| compressing | 63.6, 63.2 | 999, 594 | 75.6, 73.9 |

The reruns fell little, and the jobs were no faster, so it was taken out again. The same runs showed a better suspect: the link carried
17 GiB of the 21 that it could have.

So we let two and three times as many bytes be in flight. In the model, with commits as slow as lingering makes them, that
took reruns on read-back from 570 to 340 and 420. On real processes, on 8 slots, the link was 89 and 91% full as it was, 87 and 93%
with twice the window and 89 and 90% with three times. The window stays. Why the link is only 80% full on 32 slots is open.

## What is next
The machine in mid-run, on the 32-core AMD VM, once all of the above was in:

| | share of the machine |
|---|--:|
| the programs, with their side of each trap and preemption (about 2) | 86 |
| workers: hashing (1.5), fetching, serving, uploading, freeing | 5.9 |
| sandbox launchers and tracers | 4.0 |
| coordinators, workers' sessions and the durable service | 2.3 |
| idle | 1.6 |

No one step is large any more. The tracer with its side of the traps is still the largest, and is why regrow does not
match the system's tmpfs on a machine where that is fast. The larger loss is off the clock: results that were evicted before
the link reached them, and those that come back at the link's rate, take the share from 0.87 to 0.70 if every one is read at once.
