# Choosing checkpoints

The gate keeps the budget whatever is chosen, so the choice decides only how often the gate closes and how many bytes
cross the link. The shipped policy takes **the cut that buys the most exposure per byte, at four fifths of the budget**.
What decided the day was not the policy, but whether cheap cuts were still in memory when they were wanted.

| bar | wanted | measured |
|---|---|---|
| `worst_exposure_over_budget` | at most 1 | 1.000 |
| `bytes_over_optimum`, plain chains | at most 1.6 | 1.46 |
| `slowdown_p99`, with the rack lost | at most 1.25 | 1.23, with no margin: seeds 2 and 3 give **1.26** and 1.20 |

Those are the figures of the time, like all below. Since [lanes](lanes.md), the three seeds give 1.18, 1.18 and 1.17
([docs/performance.md](../docs/performance.md#simulations)). The plot is of that later code, `0492b8c`.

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
| case | policy | slowdown p50, p99, worst | bytes / optimum | tasks held |
|---|---|---|---|---|
| the day, rack lost | shipped | 1.00, 1.23, 1.39 | 4.94 | 0.04% |
| | adaptive lead | 1.00, 1.25, 1.44 | 4.82 | 0.02% |
| | Edge | 1.00, 4.83, 5.77 | 9.39 | 1.6% |
| | oldest first | 2.88, 8.19, 9.99 | 9.39 | 11% |
| the day, no failure | shipped | 1.00, 1.00, 1.01 | 4.96 | 0.02% |
| the day as plain chains | shipped | 1.00, 1.00, 1.01 | 1.46 | 0.04% |
| | adaptive lead | 1.00, 1.00, 1.02 | 1.35 | 0.08% |
| 2 hours, 60 s stages | shipped | 1.72, 2.01, 2.06 | 1.90 | 8.2% |
| | adaptive lead | 1.65, 1.94, 1.98 | 1.90 | 7.9% |
| 2 hours, equal sizes | shipped | 3.13, 5.69, 6.18 | 1.15 | 3.0% |
| | adaptive lead | 3.11, 5.61, 6.08 | 1.15 | 3.0% |
| 2 hours, 120 s stages (impossible) | shipped | 3.36, 4.81, 5.73 | 2.03 | 20% |
| the scale of `pipelines` | shipped | 1.00, 1.12, 1.12 | 10.7 | 0.41% |
| | adaptive lead | 1.00, 1.13, 1.13 | 12.6 | 0.18% |
| | Edge | 1.03, 1.37, 1.37 | 20 | 2.7% |
| | oldest first | 1.11, 1.93, 1.93 | 21 | 10% |

Exposure never passed the budget, and every job ended. Under the impossible load one did fail at first: its task had been
held for two hours on a link that worked. That deadline now runs from the last part of a cut that the job saved.
At the scale of `pipelines` the optimum is far out of reach,
since it assumes stages at full width, and 32 slots make them narrow.

**The adaptive lead** makes the same cut due by the link's backlog and the job's stage times. It was shipped first. On the
brief's cluster neither wins on slowdown (1.25, 1.23 and 1.20 on three seeds), and it writes up to 8% less. At the scale of
`pipelines` the fixed lead wrote 13 to 22% less in the same time, in all seven runs, four of them with half the link. That
is where the link is nearly full on real processes, and the fixed lead has one constant against five, so it ships.

## Why rushes tipped over
The day's p99 was 2.84 with the rack lost and 1.51 without. We simulated 40 minutes around one rush, which takes 20 s, and
logged each upload and eviction. The figure below is the slowdown of the 20th worst job, which is a day's p99.

**It was the seed, and not the length of the day.** One rush alone gave 1.14, 1.34 and 1.70 on three seeds.

**A rush needs nearly all of the link even with cheap cuts, and one shortage of memory took those away.** In one traced
run (with the second and third fixes below), 579 files of chosen cuts were evicted within 150 s, 578 of them on a worker's word that it was short. In the next
150 s the link carried 19 cuts of 14 GB on average, though each job's smallest stage averaged 2.6 GB, and every cut was for a
job already held. It stayed full for 20 minutes. After the rack's loss, cuts averaged 30 GB against 4.

**The cause was the guess at a task's outputs.** Until one task of a stage was saved, it was the size of the task's inputs,
and workers set that much aside. So a huge stage was followed by a huge reservation, for outputs that were usually ordinary.
The guess is now the task's share of its job's mean stage. Taking the larger of the two did not help, so it was the guesses
that were too high that did harm.

| seed 2, each row with those above it | no failure | rack lost |
|---|---|---|
| as it was | 1.34 | 2.84 |
| guess outputs from the job's mean stage | | 1.78 |
| wait for a cheap cut that is being regrown, and do not save a dear one | | 1.46 |
| evict small stages late, whether or not they are chosen yet | 1.00 | 1.37 |
| keep tasks of one job off the same worker | | 1.35 |
| keep each job within a rack | | 1.22 |
| *for comparison: the first four rows without the new guess* | 1.34 | 2.29 |
| *the same with four times the memory* | 1.00 | 1.32 |

**What was left was the rebuild itself.** With 16 tasks over 400 workers, a stage escapes the loss of 48 of them one time in
eight, and shuffles widen the damage, so nearly every job went back to its last cut. Even ample memory gave 1.32. So a job
now keeps to one rack, if that has 64 slots, four for each task, and room. The day's reruns fell from 23,400 to 6,100. This
makes fewer jobs suffer, and not each suffer less: the worst is still 1.4 to 1.5. One rack's share of a rush is about 1% of
the day's jobs, which is why p99 sits on the bar. The gain from keeping a job's tasks apart is unclear without racks (seed 3
gave 1.50); with racks and the old guess, it made 3.45 into 1.17 with no failure.

**Wrong guesses.** Protecting each job's next cut but one, tried first, made things worse (1.75 against 1.34). Racks, tried
before the guess was fixed, gave 3.5 with no failure at all, since they crowd workers. They still can: filling a rack's workers
to 90% before leaving it gave 1.85 on seed 3, against 1.23 at 70% and 1.24 at 60%. We now ship 70% ([lanes.md](lanes.md)).

## What was tried before that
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
the queue gave 1.28, 1.35 and 1.53, with 0.46%, 0.10% and 0.03% held. The adaptive lead has two stages and a tenth.

**Counting a cut's own upload time in full** was a wrong guess. It made a 640 GB cut due because it was huge, when waiting
one stage would have offered a small one. The link's part of the lead is capped at a quarter of the budget.

No min-cut was built, and sizes from earlier runs are not used. Graphs with bypasses are offered each stage together with
all that bypasses it; the random tests cover them, but no benchmark does.

**Memory mattered more than either.** The early experiments had no memory limit, and gave p99 1.0. With 64 GB workers the
same policy gave 2.9 to 3.7, and with four times the memory 1.0 again. A rush fills all memory in two minutes, so a cheap
cut is of use only if every one of its files survives on 16 or more workers for several minutes. Four fixes to placement
and eviction (bugs-found.md) brought a single rush to 1.08 and 1.10 on two seeds.

## What is open
- The workload draws stage sizes independently, which favours the new guess. Where outputs follow inputs, a large stage will
  be underestimated, and its tasks will wait for eviction or run again. Sizes from a recipe's earlier runs would serve both.
- Keeping jobs within racks has run only in the simulator, where senders and switches are not limited, and the random
  faults use racks too small for it. The fixed lead has not been compared with the adaptive one on real processes.
- The link idles for the first seven minutes of a rush. Saving cheap cuts then might add the margin that p99 lacks.
- With equal sizes or 60 s stages the link is too slow for a rush whatever is chosen.
- A simulated day takes two to five minutes of CPU for each policy; `--only` and `--policies` run part of the benchmark.
