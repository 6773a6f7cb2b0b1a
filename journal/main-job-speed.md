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

## The data path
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

## What is next
The tracer is the largest cost that is ours: pinning took 7.5% of the share. Half of that has since been removed
([launch-cost.md](launch-cost.md)).
