# The main job on separate machines

On one machine a copy costs only CPU, and a dead rack's cores go on serving the others. `regrow-bench machines` runs
the workload of `pipelines` with a machine for each node, and two jobs for each single-slot worker.
[docs/performance.md](../docs/performance.md) has its steps.

## Results
Commit `4d70ba4`, seed 1, jobs an hour. These are all the runs that were made. No job failed and no output was wrong.

| workers | run | three rounds | |
|--:|---|---|---|
| 4 | no fault | 608, 506, 500 | linear is from their median |
| 16 | no fault | 2,463, 2,258, 2,324 | 1.22, 1.12, 1.15 of linear |
| 48 | no fault | 6,149, 6,356, 5,428 | 1.01, 1.05, 0.89 |
| 16 | rack lost | 2,381, 2,086, 2,147 | |
| 16 | two copies, rack lost | 1,420, 1,368, 1,268 | 1.68, 1.52, 1.69; with the read-back 1.52, **1.41**, 1.55 |
| 4 | no fault, the earlier settings | 571, 552, 557 | |
| 48 | no fault, the earlier settings | 6,978, 6,943, 6,631 | 1.04, 1.04, 0.99 |

**Both bars, 0.80 of linear and 1.5x two copies, are met in every run.** The margin for scaling is smaller than it looks:
- Against the best run at 4, 48 workers are at 0.84, 0.87 and **0.74**. Against the run at 4 of their own round, 0.84, 1.05 and 0.90.
- The mean job writes 5.73 GB at 4 workers, 5.31 at 16 and 5.23 at 48, which is most of why 16 seem better than linear. In bytes an
  hour, 48 are at 0.92, 0.96 and 0.82.
- From the median at 16, 48 are at 0.88, 0.91 and **0.78**.
- Of the replayed run with no store, 4 workers reach 0.65 to 0.79, 16 reach 0.69 to 0.75, and 48 reach 0.54 to 0.63.

[The earlier runs](#the-earlier-runs) missed the bar at 48, with 0.78 to 0.80. We do not credit the product with the difference. Then the 4 had
VMs of their own, and faster ones. The old commit was not run on these VMs.

### How they were made
All sizes shared 48 AMD EPYC VMs of 2 cores, three more for the coordinators, and one of 8 cores each for the durable service and the
driver. The 48 were dealt by speed into three like sets of 16, one for each round, and the 4 were taken evenly from their round's
set. Each round ran 48, 4 and then 16 workers; two copies went first in the second pair. Every worker and coordinator had `--trace-file` added to its
command, and coordinators `--http`. Each machine's CPU, and the leader's `/metrics`, were sampled once a second.

| measured just before | least | median | most |
|---|--:|--:|--:|
| one `map` of 10 MiB alone, ms | 24.5 | 27.7 | 32.8 |
| one TCP stream (`iperf3`), MB/s | 71 | 183 | 417 |
| eight streams into the durable machine, the best of four VMs, MB/s | | 592 | |

The references come from that one of four 8-core VMs whose speed was nearest the workers' median (27 ms). These VMs are fast: the median
task takes 31 to 33 ms, where the workload asks for about 50. So Marlow's ratios call for more than the durable machine can take in at 48.
Knowing that, we decided beforehand to run 4 and 48 with the references of the earlier runs as well.

| workers | budget | memory a worker | durable rate | the earlier settings |
|--:|--:|--:|--:|---|
| 4 | 2.00 s | 701 MiB | 70 MB/s | 3.04 s, 696 MiB, 46 MB/s |
| 16 | 1.22 s | 422 MiB | 276 MB/s | |
| 48 | 1.11 s | 388 MiB | 840 MB/s | 1.81 s, 404 MiB, 537 MB/s |

### Where the time goes
From the traces and samples of the runs with no fault; each cell is the range of three runs.

| | 4 | 16 | 48 | 48, the earlier settings |
|---|--:|--:|--:|--:|
| % of slots' time in a task's first run | 79 to 83 | 81 to 84 | **66 to 73** | 77 to 79 |
| in a task that had run before | 1.4 to 1.7 | 0.7 to 1.0 | 1.2 to 1.8 | 0.2 to 0.4 |
| waiting for a fetch | 9 to 14 | 8 to 10 | **12 to 15** | 6 to 7 |
| of which for tasks that left their input's worker | 2.7 to 3.9 | 2.8 to 3.6 | **5.6 to 8.0** | 1.1 to 2.1 |
| between tasks, with the inputs there | 2.2 to 2.3 | 2.5 to 2.7 | 3.5 to 3.8 | 3.0 to 3.5 |
| with no task | 3.3 to 3.6 | 4.3 to 5.6 | **10 to 14** | **11 to 13** |
| MB written for each second in a task | 246 to 291 | 250 to 271 | 249 to 262 | 261 to 271 |
| tasks held at the gate | 150 to 183 | 380 to 635 | 2,733 to 3,879 | 104 to 566 |
| a worker's cores: user | 0.65 to 0.71 | 0.67 to 0.70 | 0.56 to 0.62 | 0.64 to 0.65 |
| system | 0.35 to 0.40 | 0.40 to 0.42 | 0.42 to 0.44 | 0.37 to 0.39 |
| idle | 0.93 to 0.97 | 0.90 to 0.93 | 0.96 to 1.01 | 0.98 to 1.01 |
| of the busy ones, the network's tunnel process | 0.07 to 0.09 | 0.09 to 0.10 | 0.11 | 0.08 to 0.09 |
| busy cores of the leader's machine, of 2 | 0.13 to 0.18 | 0.34 to 0.38 | 0.66 to 0.73 | 0.65 to 0.76 |
| MB/s into the durable machine | 58 to 63 | 256 to 259 | 400 to 534 | 368 to 433 |

Tasks are no slower at 48, and no machine is short of CPU. Two things take most of the 11 to 15 points that slots lose from 16 workers:
- **The run's end, about 7 points.** For the last 5 to 8 s, fewer than half of the slots work, on 2 to 3% of the tasks. That time is one
  chain of 69 to 97 tasks, each needing the one before: 70 to 85% of it is their running, and most of the rest their fetches. No job has
  over 60 stages, so the chain crosses a hand-off between jobs. It is the same with either settings, with which no task or few are held
  then. The replay with no store leaves slots idle for 4% in all, so the order may be to blame. Starting long chains first was not tried.
- **Fetches, about 4 points.** With the short budget, 4 to 6% of tasks run away from their only input, against 2% at 16. The leader measures the link
  at 520 to 670 MB/s and wants 720 to 860. The slowest run is the one with the slowest link, and the most tasks held and moved. With the
  earlier settings the link suffices, and this cost is gone. We guessed that the tasks that move are those that the gate released, but
  only 2 to 5% of them had been held. How a short link moves the others is not known.

With a rack lost, two copies move 131 to 151 MB/s each way for each worker, and regrow 38 to 41 in and 54 to 57 out. The rival's
workers spend 0.76 cores in the kernel and 0.26 in the tunnel process, which overlap, against 0.39 and 0.09. Their hosts also withheld 0.14
cores, against 0.01. So much of the lead is what this network costs. The earlier runs with 4 cores a worker, which gave only 1.2x, were not repeated.

## Design
- **No remote commands.** Every run needs fresh nodes, and a rack has to die at a moment that only the driver knows. Starting
  52 nodes by hand for each run is too slow, and ssh would tie the benchmark to one way of reaching machines. So a node is
  started once, on a *tether*, which runs it for as long as the driver holds a connection open. The driver sends no byte.
  The node gets SIGKILL, so its peers see resets at once; a rack that falls silent is `recovery`'s case.
- **The rival has the same workers.** They list the driver's port as a fourth coordinator. Its leader serves that port once
  the three real ones are killed.
- **No machine has 48 cores for the run with no store.** Its task times are measured on 8 and replayed on a slot for each
  worker, in the same order, and Marlow's ratios come from the replay. Scaling only the write rate would have kept the charges
  of 8 slots, which are higher, and so given the large cluster a longer budget than its due.

## The earlier runs
Commit `8b5c8b8`, seed 1, jobs an hour. No job failed and no output was wrong, here or in any run below.

| workers | run | jobs an hour | |
|--:|---|---|---|
| 4 | no fault | 518, 531, 497 | linear is from their median |
| 16 | no fault | 1,856, 1,821 | 0.90, 0.88 of linear |
| 48 | no fault, the durable machine can take in 250 MB/s | 4,856, 4,942, 4,885 | **0.781, 0.795, 0.786** |
| 48 | no fault, it can take in 570 MB/s | 4,975, 4,840, 4,840 | 0.800, **0.779, 0.779** |
| 16 | rack lost | 1,811, 1,761, 1,675 | |
| 16 | two copies, rack lost, alternately | 1,164, 1,125 | **1.56, 1.57**; with the read-back 1.43, 1.40 |
| 16, a third round on other VMs | no fault; rack lost; two copies | 2,429; 2,245; 1,407 | 1.17 of linear; **1.60**, with the read-back 1.44 |
| 16 of 4 cores | rack lost | 1,871, 1,781, 1,751 | |
| 16 of 4 cores | two copies, rack lost, alternately | 1,526, 1,511, 1,399 | **1.23, 1.18, 1.25**; with the read-back 1.18, 1.15, 1.16 |

**48 workers miss the bar for scaling. The bar over two copies is met with 2 cores a worker, and missed with 4.** The third
round at 16 was cut short and made again later, and the runs at 4 were made later too, each on other VMs.
- The same commit and settings were a third faster in that last round. So the VMs decide more of any figure for scaling than
  the distance to the bar is, and only the ratios within one round can be relied on.
- The bar is 80% of linear from 4 workers. All runs at 16 meet it. At 48 it is 4,973 jobs an hour: five runs of six miss
  it, and the worst is at **0.78**. Against the best run at 4, the worst at 16 is at 0.86 and the worst at 48 at **0.76**;
  against the slowest run at 4, they are at 0.92 and 0.81. From the first two runs at 16, 48 are at 0.88 to 0.90 of linear.
- The sizes are not quite alike. The 4 drew faster VMs and have a longer budget (both below), which counts against the larger
  sizes. But their mean job writes 5.73 GB, against 5.31 at 16 and 5.23 at 48, which counts for them: in bytes an hour, the
  worst runs are at 0.81 and **0.71** of linear.
- 1.5x over two copies holds in three pairs with workers of 2 cores. The run that was cut short has no partner, and
  would be at **1.49** and **1.44** of the other two.
- **With 4 cores a worker it is only 1.2x.** This network's tunnels run on the VMs' own cores. Two copies move 128 MB/s
  each way for each worker, and regrow 32 in and 44 out. On 2 cores that slows the rival's tasks: in an earlier trace they
  wrote about 125 MB/s where regrow's wrote 195. Given cores for the tunnel, two copies gain 30% and regrow 3%. So the
  larger ratio is that of a network which costs much CPU, and a good network card would probably give less than either.

### The hardware
AMD EPYC VMs with 4 GiB a core: 2 cores for a worker or a coordinator, and 4 for the durable service at 16 workers (2 at 4).
At 48 it had 8 cores in the first three runs and 2 in the others. Workers are dealt into 8 racks.

| measured just before | least | median | most |
|---|--:|--:|--:|
| one operator alone, ms for 10 MiB, the 48 workers | 33 | 42 | 56 |
| the same, the 16 | 35 | 40.5 | 54 |
| the same, the 4, whose network was not measured | 34 | 36 | 49 |
| one TCP stream (`iperf3`), MB/s, the 48 | 76 | 187 | 256 |
| the same, the 16 | 102 | 208 | 296 |
| eight streams into one VM, MB/s, five VMs | 248 | 419 | 569 |

A VM's speed also drifts. The same 16 VMs wrote 10 to 15% less for each second in a task three minutes later, and the
first run of all, with no fault, gave 2,305 jobs an hour, which the next runs did not match. It had another commit and other
settings too, but the later round at 2,429 says that it was the VMs. Compare only runs that were made alternately.

| workers | budget | memory a worker | durable rate |
|--:|--:|--:|--:|
| 4 | 3.04 s | 696 MiB | 46 MB/s |
| 16 | 1.88 s | 437 MiB | 185 MB/s |
| 48 | 1.81 s | 404 MiB | 537 MB/s |

### A wrong reference
The first reference for 48 workers happened to run on one of the fastest VMs, where the median task took about 30 ms. That gave a
budget of 1.05 s and 880 MB/s, for workers on which most tasks took 1.4 times as long or more. The run gave 4,147 jobs an hour, **0.67
of linear** from 4. It checkpointed 40 GB, held 5,196 tasks at the gate, and had the durable machine at 483 MB/s, of the 508
that `iperf3` got into it. Tasks that the gate released often ran away from their inputs: 5,122 of them, where three times
the 16 workers' count is 1,032.

The references were made again on a VM of the speed that most workers then had (54 ms in the table's terms, against a median of
51). Its median task takes 46 to 52 ms, as the workload asks. The recorded runs then drew faster VMs, at 42 ms. So for them the
budget is about 1.3 times Marlow's, and the durable rate about 0.8 of it.

### What limits it
At 16 workers with a rack lost, in the steady part of an earlier trace, slots are 90% in tasks, 6% waiting for a fetch and 2.5%
between a task and its follower. Of 60 slot-seconds of fetches that nothing hid, half were shuffles, a third tasks that had
moved, and the rest stored inputs and tables. One stream needs as long for 10 MiB as a task does.

At 48 the durable machine's network is short of Marlow's rate on most of these VMs, and was full in the first three runs.
We expected a faster one to help. It took 35% more bytes and held a third fewer tasks, and **the jobs were no faster**. Their traces
were not studied, so what the other 11% from 16 workers goes to is not known. The leader is not it: the three coordinators
together used 1.2 cores. One cost of scale is off the clock: reading the kept outputs back regrew 3,500 to 4,300 tasks, against 700 at 16.

### Tried, and not kept
No change to the product came of this.

| on the VMs, one run each | with | without |
|---|--:|--:|
| Compress whenever a task is held, even with all slots busy (48 workers, the first reference) | 3,751 | 4,147 |
| Two copies with 2.5 runs a slot and 80% of memory pinned, to hide their copying | 1,143 | 1,264 and 1,058 |

The first took the durable machine from 483 to 389 MB/s and held more tasks, probably since a cut then takes longer to start.
Both differences are within the drift.

The rest was tried in `./dev bench model`, edited to have 48 slots, 200 MB/s a worker, tasks 20% slower than with no store and 80% of the
durable rate. The best possible share there is 0.83. Means of four seeds:

| | no fault | rack lost |
|---|--:|--:|
| as shipped | 0.721 | 0.687 |
| cuts due at 70% of the budget | 0.723 | 0.673 |
| twice the bytes in flight to durable storage | 0.714 | 0.684 |
| 1.2 runs a slot, and 2 | 0.722, 0.717 | 0.687, 0.682 |
| no follower for a task that is near the gate | 0.724 | 0.686 |
| an idle worker waits 30 ms before it takes another's run | 0.725 | 0.682 |
| attempts are recalled after 300 ms | 0.722 | 0.686 |
| lanes keep their slot for a whole budget | 0.723 | 0.692 |
| a second attempt waiting on each worker, to hide more fetches | **0.681** | **0.652** |

Not built: sending a shuffle's parts to their reader as they are written, which could win 3% at most, and fetching a
follower's table before its maker ends, which could win 1%.
