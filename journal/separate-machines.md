# The main job on separate machines

On one machine a copy costs only CPU, and a dead rack's cores go on serving the others. `regrow-bench machines` runs
the workload of `pipelines` with a machine for each node, and two jobs for each single-slot worker.
[docs/performance.md](../docs/performance.md) has its steps.

## Results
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

## The hardware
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

## A wrong reference
The first reference for 48 workers happened to run on one of the fastest VMs, where the median task took about 30 ms. That gave a
budget of 1.05 s and 880 MB/s, for workers on which most tasks took 1.4 times as long or more. The run gave 4,147 jobs an hour, **0.67
of linear** from 4. It checkpointed 40 GB, held 5,196 tasks at the gate, and had the durable machine at 483 MB/s, of the 508
that `iperf3` got into it. Tasks that the gate released often ran away from their inputs: 5,122 of them, where three times
the 16 workers' count is 1,032.

The references were made again on a VM of the speed that most workers then had (54 ms in the table's terms, against a median of
51). Its median task takes 46 to 52 ms, as the workload asks. The recorded runs then drew faster VMs, at 42 ms. So for them the
budget is about 1.3 times Marlow's, and the durable rate about 0.8 of it.

## What limits it
At 16 workers with a rack lost, in the steady part of an earlier trace, slots are 90% in tasks, 6% waiting for a fetch and 2.5%
between a task and its follower. Of 60 slot-seconds of fetches that nothing hid, half were shuffles, a third tasks that had
moved, and the rest stored inputs and tables. One stream needs as long for 10 MiB as a task does.

At 48 the durable machine's network is short of Marlow's rate on most of these VMs, and was full in the first three runs.
We expected a faster one to help. It took 35% more bytes and held a third fewer tasks, and **the jobs were no faster**. Their traces
were not studied, so what the other 11% from 16 workers goes to is not known. The leader is not it: the three coordinators
together used 1.2 cores. One cost of scale is off the clock: reading the kept outputs back regrew 3,500 to 4,300 tasks, against 700 at 16.

## Tried, and not kept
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
