# The slowest jobs, and how they are measured

`./dev bench tail` asks how much later the slowest 1% of jobs end when a rack is killed at the peak of the load. The
bar for `p99_over_no_fault` is 1.5.

## Ways in which it could flatter us, and what was done about each
| way | what was done |
|---|---|
| One loss in 1,000 jobs touches under 1% of them, and the 99th percentile never sees it. | Jobs come in episodes of two for each slot, each with a loss of its own. The table counts the jobs that were in the cluster at that moment. |
| A client that waits for the cluster sends less when it is slow. | Arrivals are planned before any cluster runs, and a job is timed from its planned arrival. Waiting to submit, as during an election, is on its clock. |
| With few jobs, the peak of the *rate* often finds the cluster nearly idle. | The kill comes where most *work* would be waiting with no store. That is known from the plan, so it is the same moment in every run. |
| Long queues make the tail with no fault long too, and so hide the fault. | `p99_slowdown` divides each job's time by its own time with no fault. It has no bar, and includes the noise between two runs. |
| Failed jobs drop out of the percentile. | They are infinite, and so is a job with one wrong output. |
| One run always has the warmer machine. | The order of the three runs turns with the seed. |

One way remains: on one machine the dead rack's cores go on serving the coordinators and the durable service.

The mean load is 60% of what that very workload achieved with no store, minutes before. Arrivals are a Poisson
process whose rate goes from half of the mean to one and a half times it and back. So the middle of an episode offers
90% of no store's capacity, which is more than regrow has even before the loss. The rack and the leader stay dead.

An episode takes about six minutes whatever the machine, since its jobs are in proportion to its slots. So 1,000 jobs
are 16 episodes on 32 cores, or 63 on 8. They can be saved on many machines and merged. Jobs of one episode wait in
the same queue and are far from independent, so the table gives a range for the ratio, by resampling whole episodes.

## First figures
Commit `399bdf3` on an 8-core VM, seeds 201 and 202: only 32 jobs, of which 12 were in the cluster at a loss.

| | no fault | rack | rack and leader |
|---|--:|--:|--:|
| median job, s | 11.1 | 11.7 | 13.3 |
| slowest job, s | 20.8 | 24.9 | 25.9 |
| over no fault | | 1.20 | 1.25 |
| the worst job over itself | | 1.54 | 1.72 |
| tasks rebuilt | 2 | 79 | 134 |

The traces of seed 201 say that the tail is a queue, and that the loss adds to it mostly by taking slots away. A job
that finds the cluster free takes about 8 s, and the slowest took 21 s with no fault. After the kill, rebuilding took
3 slot-seconds, all within about 3 s, where the missing slot cost over 30 by the end of the episode. Killing the
leader too left about 12 more slot-seconds idle, which is under two seconds of the whole cluster. So a faster
regrow shortens both tails, and may well *raise* this ratio, as there will be less queue to hide in.

A third episode was thrown away. The clusters' folders, kept for their traces, had filled the VM's disk, and its run
with no fault stood at the gate, with `regrow status` saying that the durable service's disk was full.

## The full run
Commit `4338979`: 63 episodes with seeds of their own, three on each of 21 VMs of 8 cores. Of the 1,008 jobs, 321 were in
the cluster when its rack was killed. None failed, and no output was wrong.

| | no fault | rack | rack and leader |
|---|--:|--:|--:|
| median job, s | 11.4 | 12.1 | 14.7 |
| 99th percentile, s | 31.1 | 35.0 | 36.4 |
| **over no fault** (the bar is 1.5) | | **1.13** | **1.17** |
| the same, nine times in ten | | 0.99 to 1.20 | 1.11 to 1.24 |
| 99th percentile of a job over itself | | 1.78 | 2.33 |
| tasks rebuilt | 8 | 1,901 | 5,028 |

The bar is met, but the last ratio is the one that a user whose job was hit would feel. The tail with no fault is a long
queue, which hides much of the loss. Killing the leader too reran 2.6 times as many tasks and slowed the *median* job by
29%, which is more than an election of two seconds explains. We have not looked into why. Our guess is that workers go on
for a moment with no leader to shelter what the lost files would be regrown from.

It was run only on 8 slots, where a rack is one worker and one job can fill the cluster.

## Two more full runs
Each has 63 new episodes on VMs of 8 cores: 21 of them for `4d70ba4`, and for `0492b8c` the 13 that had been quickest. No job failed.
The commits do not differ in how they run tasks or recover, so the gap between 1.01 and 1.14 comes from the seeds and the machines.

| | `4d70ba4`: no fault | rack | rack and leader | `0492b8c`: no fault | rack | rack and leader |
|---|--:|--:|--:|--:|--:|--:|
| median job, s | 9.4 | 10.1 | 12.4 | 8.6 | 9.1 | 11.2 |
| 99th percentile, s | 26.9 | 27.2 | 30.7 | 23.0 | 26.2 | 26.0 |
| **over no fault** | | **1.01** | **1.14** | | **1.14** | **1.13** |
| the same, nine times in ten | | 0.91 to 1.07 | 1.02 to 1.22 | | 1.07 to 1.23 | 1.10 to 1.23 |
| 99th percentile of a job over itself | | 1.82 | 2.52 | | 1.82 | 2.58 |
| tasks rebuilt | 4 | 2,038 | 4,905 | 0 | 1,914 | 4,130 |

Killing the leader too still slows the median job by about 30%, and reruns over twice as many tasks as the rack alone.
