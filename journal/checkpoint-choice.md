# Choosing checkpoints

The gate keeps the budget whatever is chosen, so the choice decides only how often the gate closes and how many bytes
cross the link. The shipped policy takes **the cut that buys the most exposure per byte, as late as the link allows**.
It meets two of our three bars. It misses the bar on slowdown, and a simpler rule did better on both full days that it ran.

| bar | wanted | measured |
|---|---|---|
| `worst_exposure_over_budget` | at most 1 | 1.000 |
| `bytes_over_optimum`, plain chains | at most 1.6 | 1.57 |
| `slowdown_p99`, with the rack lost | at most 1.25 | **2.84** (1.51 with no failure) |

## The model
`./dev bench marlow` runs the product's own core in the simulator. All figures are from seed 1 unless they say otherwise.

- 400 workers of 64 GB and 16 slots. Each receives 3 GB/s from others; senders are not limited. Durable storage does
  2 GB/s each way, shared equally by its transfers. Nothing compresses.
- 2,000 chains of 40 to 60 stages write 3 PB. 160 jobs come in five minutes, twice. Stage times (30 s) and sizes (30 GB,
  sigma 1) are log-normal and independent, which flatters any cheapest cut. One stage in five is a shuffle. A stage has 16
  tasks, or more to keep each under 8 GB. First stages read nothing from the store. Last outputs are kept for an hour.
- 48 workers (3 TB) lose power 15 minutes into the first rush. They are missed after 20 s, and come back empty in an hour.
- Slowdown is a job's time over the same job's on the same cluster with no budget and no failure.
- The optimum knows each job in advance and has an instant link. It is exact only for plain chains. Elsewhere bytes also
  include spare-bandwidth saves of last outputs, which are 60 TB a day against an optimum of 19 TB.

![Exposure, backlog, memory and held tasks over the day](../docs/marlow.svg)

## Results
| case | policy | slowdown p50, p99 | bytes / optimum | tasks held |
|---|---|---|---|---|
| the day, rack lost | shipped | 1.00, 2.84 | 4.96 | 0.64% |
| | cheapest cut at 80% | 1.00, 2.58 | 5.06 | 0.63% |
| | Edge | 1.00, 4.97 | 9.39 | 1.6% |
| | oldest first | 6.31, and 227 jobs failed | 10.1 | 6.0% |
| the day, no failure | shipped | 1.00, 1.51 | 4.91 | 0.72% |
| the day as plain chains | shipped | 1.00, 1.98 | 1.57 | 0.81% |
| | cheapest cut at 80% | 1.00, **1.16** | **1.51** | 0.60% |
| 2 hours, 60 s stages | shipped | 2.74, 3.86 | 2.86 | 8.0% |
| | cheapest cut at 80% | 3.09, 4.88 | 3.13 | 7.9% |
| 2 hours, equal sizes | shipped | 3.12, 5.64 | 1.15 | 3.0% |
| | cheapest cut at 80% | 3.14, 5.70 | 1.15 | 3.0% |
| 2 hours, 120 s stages (impossible) | shipped | 3.10, 4.88 | 2.14 | 21% |
| the scale of `pipelines` | shipped | 1.00, 1.07 | 11 | 0.22% |
| | cheapest cut at 80% | 1.00, 1.08 | 10 | 0.33% |
| | Edge | 1.02, 1.29 | 20 | 2.4% |
| | oldest first | 1.32, 1.97 | 26 | 6.5% |

Exposure never passed the budget, and no job failed but under oldest first (probably by being held for two hours). Under the impossible load every job ended, the slowest at 5.4 times
against a median of 3.1; up to 92 jobs queued; and `status` named a rate and a budget that would suffice. (It overstated
both in these runs, which has been fixed since.) At the scale of `pipelines` the optimum is far out of reach, since it
assumes stages at full width, and 32 slots make them narrow.

## What was tried
The tuning was done on one-task chains with ample memory, four to six hours with one rush, since those take seconds.

**Foresight** chose the cut that minimised its own bytes plus a guess at all the job's later cuts, from its remaining
stages and the sizes seen so far. I expected it to win, by making the last cut no bigger than it must be. With the same
timing it gave 1.35 times the optimum against 1.37 for plain bytes per second of relief, and p99 1.65 against 1.56 with
60 s stages. Capping relief at what the job still needs gave 1.34, but p99 1.93. Neither was worth its code. Foresight is
in the commit "Choose cuts late and by foresight, ...".

**Taking an unusually cheap cut early**, when the link is idle, gave 1.39 at a strict threshold and 1.65 at a loose one,
against 1.35 without.

**Timing mattered more than choice.** A margin of one, two and three stages gave 1.27, 1.35 and 1.46 times the optimum,
with 0.39%, 0.10% and 0.03% of tasks held. Counting none, a tenth and three tenths of other jobs' planned cuts as ahead in
the queue gave 1.28, 1.35 and 1.53, with 0.46%, 0.10% and 0.03% held. Two stages and a tenth were shipped.

**Counting a cut's own upload time in full** was a wrong guess. It made a 640 GB cut due because it was huge, when waiting
one stage would have offered a small one. The link's part of the lead is now capped at a quarter of the budget.

No min-cut was built, and sizes from earlier runs are not used. Graphs with bypasses are offered each stage together with
all that bypasses it; the random tests cover them, but no benchmark does.

**Memory mattered more than either.** The early experiments had no memory limit, and gave p99 1.0. With 64 GB workers the
same policy gave 2.9 to 3.7, and with four times the memory 1.0 again. A rush fills all memory in two minutes, so a cheap
cut is of use only if every one of its files survives on 16 or more workers for several minutes. Four fixes to placement
and eviction (bugs-found.md) brought a single rush to 1.08 and 1.10 on two seeds.

## What is open
- A rush needs nearly all of the link, and once the link is behind, cuts seem to get dearer, which keeps it behind. So a
  rush goes either well (1.1) or badly (1.5 to 2). I have not traced what tips the full day's rushes over.
- The fixed lead at 80% won on both full days, lost with 60 s stages and tied elsewhere. That is one seed each, with an
  outcome that tips. If several seeds agree, it should ship instead: it is simpler too.
- The whole benchmark takes about 50 minutes of CPU on a busy machine; `--only` and `--policies` run part of it.
- The rack's loss costs 23,400 reruns. With shuffles every job has files on the rack, and memory holds too few of their
  ancestors, so a rebuild may take most of a budget: 600 s of a 1,500 s job is 1.4 before any wait for the link. The jobs
  of one rush are 8% of the day's, so they are the p99. I doubt that any choice of cuts reaches 1.25 at this budget.
