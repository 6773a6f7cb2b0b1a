# Lanes: keeping a chain of tasks in one slot

A *lane* is a chain of tasks of which each reads only what the one before it wrote: one-to-one stages between two
shuffles. A task of a lane is now sent before its input exists, and starts in the same slot when its maker ends.

## The problem, and how we knew
In a trace of `pipelines`, slots were 96% busy in the first half of the run and 84 to 95% in the second, when up to 75 tasks
at a time stood at the gate. The link was full: 25.6 GiB were checkpointed, where the same jobs at full width need a
fraction of that. And it gets worse as we get faster, since the link's rate is fixed by the no-store run.

The cause was our own look-ahead. Each worker had one attempt waiting, so that its slot never waited for the log. That
attempt was of another job, since the next task of the running lane did not exist yet. So every worker took turns
between two lanes, each at the pace of whatever it was paired with, and the lanes of one stage drifted apart. Stages of
8.8 tasks ran 4.1 at once. Width divides a stage's charge, so charges were 1.7 times those with no store, and cuts were
that much more frequent and had fewer stages to choose from.

## A model first
A run takes three minutes of a whole quiet machine, so we built `./dev bench model`: the same workloads on the
simulator, with the product's core and task times fitted to a trace. It takes two seconds. Before any change it gave
19 GiB checkpointed, 67 fetched, 820 tasks held and 1,070 reruns on read-back, where real runs gave 26, 69, 1,300 and 660.
It charges nothing for CPU, and its tasks are a flat 8% slower than with no store, so a share of 0.926 means no worse
scheduling than no store's. Means of six seeds; shares within 0.01 of each other are not to be told apart.

| | share | charge, over no store's | cuts, GiB | fetched, GiB | held | reruns on read-back |
|---|--:|--:|--:|--:|--:|--:|
| as it was | 0.911 | 1.73 | 16.6 | 67 | 824 | 1,071 |
| the same with four times the memory | 0.920 | 1.74 | 16.5 | 59 | 606 | 0 |
| keep the slot for the lane, and wait for the log | 0.869 | 1.39 | 12.0 | 54 | 160 | 50 |
| the same, if the log took no time | 0.921 | 1.41 | 12.1 | 53 | 218 | 232 |
| followers, displaced by an older job's run that has waited 1/50 of the budget | 0.913 | 1.60 | 15.3 | 65 | 625 | 996 |
| ... 1/20 | 0.911 | 1.57 | 15.1 | 61 | 458 | 896 |
| ... 1/10 | 0.925 | 1.52 | 14.2 | 58 | 429 | 835 |
| **... 1/4 (chosen)** | 0.923 | 1.43 | 13.1 | 57 | 303 | 409 |
| ... a whole budget | 0.924 | 1.48 | 13.0 | 53 | 262 | 543 |

(Rows three and four admit 1.3 and 1.5 runs a slot, and the followers' rows 1.5. The chosen row also lets a more urgent
run that has no home go before a worker's own, as the product does. We ship 1.4 runs a slot.)

Merely keeping the slot empty until the commit costs 5% of the share. That is why the next task is sent ahead.

**A wrong guess:** that the oldest job should take a lane's place at once, as it would with no store. A displaced lane
loses its place among its siblings and usually its worker too, so that costs both width and a fetch. Only rebuilds
displace a lane at once. The quarter of a budget is there for stages much wider than the cluster: lanes that ran to
their ends would leave every stage unfinished, and only a finished stage can be cut.

**Nothing was left in the choice of cuts.** Starting them at 85% or 90% of the budget saved 5 and 10% of their bytes and
held 35 and 80% more tasks. Weighting relief by a power of 0.7 or 1.4, capping it at what the job still needs, and
pricing kept stages at a tenth each moved the total by under 2%. None was kept.

## Why it is safe
A follower reads bytes that are not saved, and perhaps never will be: its maker may be held at the gate, or lost and
run again elsewhere. So it has no run in the leader. It becomes an ordinary attempt only if its maker is saved the moment
that it is reported, and is settled otherwise, a few milliseconds into its work. That happens to one in a hundred.
A worker that was cut off may still offer such a result later. The result names the digests that it read, and counts
only if those are the saved ones.

## On real processes
32 jobs on a 32-core AMD VM running nothing else, one seed, timed alternately, two runs each:

| | share | mean charge, ms | width | held | fetched, GiB | idle between two queued tasks |
|---|--:|--:|--:|--:|--:|--:|
| before | 0.807, 0.785 | 159, 162 | 4.6 | 192, 193 | 30.1 | 0.3% |
| lanes | 0.812, 0.817 | 133, 139 | 5.0 | 50, 115 | 27.8 | 2.5% |

The gain in share is small, and two runs do not prove it. The last column is the hashing of the maker's output, which
was done beside the next task before and is now between the two. It is the same CPU either way.

## What it cost elsewhere
The first version set memory aside for a follower when it was sent. At Marlow's scale that is 30 s early, for each
of 16 slots, so workers looked fuller, jobs left their racks, and a rack's loss reran twice as many tasks:
`slowdown_p99` in `marlow` went from 1.23, 1.26 and 1.20 to **1.45, 1.51 and 1.37**. Now nothing is set aside until the
follower starts, and it is settled then if the worker has filled up meanwhile. That gave 1.33, 1.23 and 1.18. Over six
single rushes the mean was 1.27, against 1.30 without lanes, so the first of those is mostly its seed.

It was still over the bar, so we looked again at when a job leaves its rack ([checkpoint-choice.md](checkpoint-choice.md)):

| a rack is left when its workers would be | mean of six rushes | worst | reruns | checkpointed, TB |
|---|--:|--:|--:|--:|
| 60% full | 1.27 | 1.34 | 6,400 | 7.1 |
| **70% (chosen)** | 1.25 | 1.36 | 5,100 | 7.1 |
| 80% | 1.28 | 1.49 | 5,100 | 7.1 |
| 60%, and a cheap cut is saved early if the link is idle | 1.27 | 1.29 | 6,100 | 7.6 |
| 70%, and the same | 1.23 | 1.28 | 5,100 | 7.6 |

Whole days then gave **1.18, 1.19 and 1.13**. Early cuts narrow the spread, but write 7% more, and were not kept.

One cost remains. A follower that is settled because its worker has filled up has already begun, and runs again elsewhere. In
`./dev bench metadata`, whose workers are full, about 1% of tasks now run twice, where almost none did. We take this
for the cause, but have not confirmed it.
