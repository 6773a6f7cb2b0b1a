# What to regrow after a failure, and in what order

**Problem.** A rack's loss takes files that tasks will read soon, files that a client is waiting for, and
results that nobody may read for days. A reader should have its bytes within two budgets, and the store
should rerun at most 1.2 times the tasks that it has to.

**How it is measured.** `./dev bench recovery` starts a reader for every lost file at the moment of the
kill, which is the worst case. One rack holds too few live files for a 99th percentile, so it is lost eight
times, about two budgets apart, and comes back empty. The damage adds up, since a deleted ancestor that was
lost stays lost. `crates/bench/src/audit/reruns.rs` defines the minimum.

Real runs were made at a load average of 70 to 120 on 32 cores, where p99 varied too much between runs to
rank anything. So options were compared in the simulator, by a throwaway script and patches to the core: 32
single-slot workers, 32 jobs of 50 stages of 8 tasks, a shuffle every fifth stage, Marlow's ratios, eight
rack losses, four seeds summed. Differences of 0.1 in p99, or 1% in time, are noise.

| | readers' p50 / p99, in budgets | with no readers: reruns | time |
|---|---|---|---|
| **Chosen:** regrow at once what a task will read, and the rest when asked | 0.55 / 1.41 | 2,763 | 109.8 s |
| Regrow every lost file at once | 0.46 / 1.36 | 9,543 | 122.0 s |
| Regrow nothing until its reader is ready to run | 0.49 / 1.34 | 3,003 | 110.8 s |
| Shallowest rebuild first, instead of deepest | 0.54 / 1.45 | 2,600 | 110.1 s |
| A reader's rebuild waits for the worker that has its inputs | 0.51 / 1.74 | 2,763 | 109.8 s |

- **Eager regrowth costs 11% and buys nothing.** A finished job's result is the dearest file to regrow: its
  ancestors have left memory, so it needs its whole cone back to a cut.
- **Order hardly matters,** nor does starting before the reader is ready. We expected both to.
- **Waiting for locality does.** A rebuild is a chain, so each wait for its home adds up while other workers
  run first tasks. It now takes the first free place.
- Tried on an earlier core, and not kept. Starting no jobs while anything is being rebuilt: p99 1.88 to 2.04.
  Saving results at once and ahead of cuts: p99 1.88 to 1.57 with 61% fewer reruns, but with no readers the
  jobs took 8% longer.

## The first real runs

- **p99 was 2.47 budgets,** and we blamed the slots. The traces showed rebuilds fetching for 39 s and running
  for 6 s: they were reading evicted cuts back through the link. See [eviction.md](eviction.md).
- **A frozen rack was found one file at a time.** Each reader and attempt sat out its own 2 s, and rebuilds
  were sent to fetch from the same frozen worker until its 5 s were up. Now a worker that a reader blames, and
  that has also missed three heartbeats, is given up at once: detection went from 5.0 s to 2.1 s. At these
  compressed budgets that is still about one budget, so the benchmark reports this case apart.
- **Reruns were 2.66 times the minimum after a freeze,** and up to 1.13 after a kill, though almost no task ran
  twice. Ancestors that had survived were evicted before anyone asked for the lost file, some within 20 ms, and
  each cost its own ancestors. Now the leader works out what a lost or silent worker's files would be regrown
  from, and sends those copies to the back of the line. Side by side on two seeds, a freeze went from 1.40 and
  1.24 to 1.09 and 0.99. A kill did not change: 1.05 and 1.03, then 0.99 and 1.07. (A ratio can be under 1: a
  fetch that is under way at the failure may still finish.)
- **Still open.** A later run had 1.27 after a freeze. All the ancestors that it lost were dropped in the first
  0.3 s, a fifth of its budget, when a silent worker cannot yet be told from a busy one. `rerun_over_minimum` is
  the worst of all runs, so it shows this; `killed_rerun_over_minimum` leaves the freeze out. Six runs
  on quiet 8-core VMs (`4d70ba4`, `0492b8c`) gave 1.11 to 1.51 after a freeze, two of them over the bar, and 1.00 after every kill.

## Losing all workers

Every running job then reads its cut through the link and reruns all that follows it, at the same time. The
budget bounds each file's rebuild, not their sum, so readers waited 2.3 to 4.9 budgets at p99. Reruns were
1.00 to 1.04 times the minimum.
