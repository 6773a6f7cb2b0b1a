# The baseline of `./dev bench pipelines`

The first baseline is commit `fe352d26f6328a78d0adb05570f00a3af425dfcb`. Its tasks run in namespaces
but are not pinned, and its checkpointer is Edge.

The machine is a 32-core VM running nothing else (AMD EPYC, 125 GiB, Linux 6.18). Each row is one
`./dev bench pipelines` with its defaults; a dash is a run left out with `--only`. Add later commits
below.

| commit | what it is | seed | jobs an hour: no store | system tmpfs | regrow | rack lost | share | share_rack_loss | share_of_system_tmpfs | wrong | failed |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `fe352d2` | namespaces, not pinned; Edge | 790736946 | 4716 | 3722 | 3544 | 3013 | 0.752 | 0.639 | 0.952 | 0 | 0 |
| `fe352d2` | the same, on a busier host | 2016633305 | 3956 | 3010 | 2616 | 2527 | 0.661 | 0.639 | 0.869 | 0 | 0 |
| `5d5970e` | not pinned; new admission, placement and eviction | 101 | 3759 | - | 2698 | - | 0.718 | - | - | 0 | 0 |
| `cbbd775` | its child: every task pinned | 101 | 3828 | - | 2537 | 2489 | 0.663 | 0.650 | - | 0 | 0 |
| `5d5970e` | not pinned | 102 | 3874 | - | 2763 | - | 0.713 | - | - | 0 | 0 |
| `cbbd775` | pinned | 102 | 3815 | - | 2517 | 2585 | 0.660 | 0.678 | - | 0 | 0 |
| `c8f9900` | pinned; cheapest cut | 3060179111 | 3968 | 3262 | 3027 | 3277 | 0.763 | 0.826 | 0.928 | 0 | 0 |
| `c8f9900` | the same | 3945965194 | 4345 | 3525 | 3243 | 3421 | 0.747 | 0.787 | 0.920 | 0 | 0 |
| `c8f9900` | the same | 1740854847 | 4097 | - | 3144 | 3117 | 0.767 | 0.761 | - | 0 | 0 |

In two of the last three rows the run that lost a rack was the faster. The machine's drift is enough
to do that ([main-job.md](main-job.md#does-the-order-of-the-runs-matter)). Also, the lost workers'
cores stay in the machine and take over the store's own work, and that run always came last, so
`share_rack_loss` here is kinder than a real loss would be. Reading back, off the clock, reran 340 to 1,450 tasks.

## Reading the first two rows

They are the only two that were made of that commit. The VM's host has other tenants: the VM's cores waited for the
host's for 3 s in all during the first, and for 116 s during the second, of some 9,000 s of CPU. So
the first is the cleaner one. The seeds differ too, and two rows cannot tell which of the two moved
`share` by 0.09. That `share_rack_loss` agrees to three places is no evidence that it is that steady.

Both printed the warning about the load average (17 and 27): the first began right after the build,
and the second right after the first.

| | 790736946: regrow | rack lost | 2016633305: regrow | rack lost |
|---|--:|--:|--:|--:|
| time | 65.0 s | 76.5 s | 88.1 s | 91.2 s |
| time with no store | 48.9 s | 48.9 s | 58.2 s | 58.2 s |
| CPU % user / system / idle | 76 / 14 / 9 | 69 / 13 / 18 | 68 / 13 / 18 | 69 / 14 / 18 |
| the same with no store | 90 / 8 / 3 | 90 / 8 / 3 | 90 / 6 / 4 | 90 / 6 / 4 |
| durable rate | 394.3 MB/s | 394.3 MB/s | 370.2 MB/s | 370.2 MB/s |
| budget | 1.80 s | 1.80 s | 1.90 s | 1.90 s |
| tasks saved | 27748 | 27748 | 30230 | 30230 |
| tasks held at the gate | 1876 | 1848 | 2292 | 2366 |
| bytes saved | 314.0 GiB | 314.0 GiB | 351.4 GiB | 351.4 GiB |
| bytes checkpointed | 23.6 GiB | 27.9 GiB | 30.0 GiB | 31.0 GiB |
| bytes fetched | 68.4 GiB | 69.4 GiB | 81.2 GiB | 83.1 GiB |
| files evicted | 1898 | 2165 | 3870 | 3828 |
| files lost | 0 | 243 | 0 | 264 |
| tasks rebuilt | 0 | 1431 | 0 | 1465 |
| afterwards: time to read back | 11.7 s | 14.6 s | 14.8 s | 16.2 s |
| afterwards: tasks rebuilt | 2400 | 2706 | 2547 | 3041 |

Reading the final outputs back, which is not timed in the shares, rebuilt some 2,500 tasks even when
no rack had been lost.

## The price of pinning

Pinning, with the trials and the keeping of runtimes that came in the same commit, lowered `share` by
0.055 and 0.053, or about 7.5% (two runs each, timed alternately on one machine). Most of it is system
time, which rose from 16% of the machine to 22%: about 7 ms a task, where a pinned launch on its own
costs 3 ms more than one in namespaces only. Compare `cbbd775` with `5d5970e` and not with the first
baseline, from which `5d5970e` differs in admission, placement and eviction.

| | 101: not pinned | pinned | pinned, rack lost | 102: not pinned | pinned | pinned, rack lost |
|---|--:|--:|--:|--:|--:|--:|
| time | 85.4 s | 90.8 s | 92.6 s | 83.4 s | 91.5 s | 89.1 s |
| time with no store | 61.3 s | 60.2 s | 60.2 s | 59.5 s | 60.4 s | 60.4 s |
| CPU % user / system / idle | 72 / 16 / 12 | 68 / 22 / 9 | 67 / 22 / 11 | 71 / 16 / 13 | 67 / 22 / 11 | 66 / 21 / 13 |
| tasks saved | 29704 | 29704 | 29704 | 28916 | 28916 | 28916 |
| tasks held at the gate | 1564 | 1515 | 1244 | 1489 | 1549 | 1435 |
| bytes checkpointed | 26.2 GiB | 28.4 GiB | 28.8 GiB | 25.5 GiB | 28.0 GiB | 27.1 GiB |
| bytes fetched | 100.9 GiB | 92.6 GiB | 85.9 GiB | 94.6 GiB | 97.7 GiB | 87.8 GiB |
| files evicted | 1595 | 1467 | 1552 | 1345 | 1392 | 1427 |
| files lost | 0 | 0 | 60 | 0 | 0 | 110 |
| tasks rebuilt | 0 | 0 | 120 | 0 | 0 | 149 |

The VM's cores waited for the host's for 21 s and 14 s of some 4,500 s of CPU when not pinned, and for
39 s and 78 s of some 7,500 s when pinned. With seed 102 the run that lost a rack was faster than the
one that did not, so a difference of 0.02 in a share is within the noise.

## The gain over each baseline, timed in turn

Commit `ddbbd9e` and the four above were built side by side on one 32-core VM running nothing else (AMD EPYC,
125 GiB, Linux 6.18). Each ran its own benchmark and its own `regrow`:

    ./dev bench pipelines --jobs 32 --only rack-loss --seed SEED

There were three rounds. Each had one fresh seed, and began two commits further along than the last. No run had a
wrong output or a failed job, and none was left out or repeated. The VM's cores waited for the host's for 10 s in
all, of some 27,000 s of CPU. A gain is `ddbbd9e`'s figure over the row's.

| commit | share_rack_loss: median (range) | gain in it | the same, round by round | jobs an hour, rack lost: median | gain in it |
|---|--:|--:|--:|--:|--:|
| `fe352d2` | 0.662 (0.662 to 0.693) | 1.28 | 1.28, 1.28, 1.23 | 3119 | 1.28 |
| `5d5970e` | 0.740 (0.731 to 0.745) | 1.14 | 1.15, 1.13, 1.15 | 3185 | 1.25 |
| `cbbd775` | 0.662 (0.596 to 0.675) | 1.28 | 1.42, 1.25, 1.29 | 2876 | 1.38 |
| `c8f9900` | 0.753 (0.707 to 0.778) | 1.12 | 1.08, 1.20, 1.13 | 3328 | 1.20 |
| `ddbbd9e` | 0.846 (0.844 to 0.850) | - | - | 3978 | - |

The worst run of `ddbbd9e` beat the best run of every baseline. Before quoting these:

- **The runs are half size**: 32 jobs where the default is 64, some 30 to 45 s with the rack lost. Compare them with
  each other, and not with the rows above. The run without a loss was left out, so there is no `share`, and the rack
  dies when half of the tasks are saved.
- **The loss is harder on the new commit.** Since `144b806` each worker has its own core, so a dead rack's cores no
  longer help the other workers, as they did in all four baselines.
- `fe352d2` and `5d5970e` do not pin their tasks, and the other three pay for that.
- The no-store run of `ddbbd9e` was the fastest of its round all three times. We do not know why. It makes the gain
  in the share smaller than the gain in jobs an hour, except over `fe352d2`, where the medians give the same.
- With the read-back on the clock, `ddbbd9e` had 0.670, 0.687 and 0.680. The baselines do not print that figure, so
  the gain in it is unknown.

Every run, in the order in which they were made:

| seed | commit | jobs an hour: no store | rack lost | share_rack_loss | files lost | tasks rebuilt | afterwards: tasks rebuilt |
|--:|---|--:|--:|--:|--:|--:|--:|
| 1470641477 | `fe352d2` | 3972 | 2629 | 0.662 | 125 | 1261 | 466 |
| 1470641477 | `5d5970e` | 4356 | 3185 | 0.731 | 59 | 46 | 293 |
| 1470641477 | `cbbd775` | 4279 | 2551 | 0.596 | 69 | 235 | 214 |
| 1470641477 | `c8f9900` | 4266 | 3319 | 0.778 | 62 | 90 | 135 |
| 1470641477 | `ddbbd9e` | 4618 | 3898 | 0.844 | 117 | 169 | 216 |
| 2507001697 | `cbbd775` | 4512 | 3044 | 0.675 | 28 | 28 | 434 |
| 2507001697 | `c8f9900` | 4711 | 3328 | 0.707 | 151 | 51 | 383 |
| 2507001697 | `ddbbd9e` | 4835 | 4088 | 0.846 | 98 | 51 | 181 |
| 2507001697 | `fe352d2` | 4711 | 3119 | 0.662 | 274 | 609 | 687 |
| 2507001697 | `5d5970e` | 4502 | 3354 | 0.745 | 57 | 73 | 371 |
| 362618176 | `ddbbd9e` | 4678 | 3978 | 0.850 | 87 | 101 | 421 |
| 362618176 | `fe352d2` | 4554 | 3157 | 0.693 | 193 | 713 | 613 |
| 362618176 | `5d5970e` | 4184 | 3095 | 0.740 | 33 | 37 | 273 |
| 362618176 | `cbbd775` | 4346 | 2876 | 0.662 | 58 | 272 | 389 |
| 362618176 | `c8f9900` | 4456 | 3357 | 0.753 | 89 | 58 | 353 |

## After the speed work, at full size
On a 32-core Intel Xeon VM, where the system's tmpfs is nearly as fast as huge pages. On the AMD VM above it was a fifth slower.

| commit | seed | jobs an hour: no store | system tmpfs | regrow | rack lost | share | share_rack_loss | share_of_system_tmpfs | reruns on read-back |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `4338979` | 1067335268 | 3880 | 3578 | 3357 | 3168 | 0.865 | 0.817 | 0.938 | 1411, 1436 |
| `5a56cbf` | 2337864966 | 3611 | 3305 | 3161 | 3117 | 0.875 | 0.863 | 0.957 | 1342, 1458 |
| `5a56cbf` | 4061566373 | 3685 | 3371 | 4022 | 3375 | 1.091 | 0.916 | 1.193 | 0, 630 |

No output was wrong and no job failed. **The third row is not a gain.** regrow does all that the no-store run does and more, so
the VM must have become faster in the meantime, and that may flatter the other rows too. An earlier run is left out, since
other work shared the machine during its no-store runs: it gave 1.09, 0.98 and 1.67. On the AMD VM, running nothing else, four
runs of an hour earlier gave shares of 0.82 to 0.91 ([main-job-speed.md](main-job-speed.md) has their times).

The same commit, `5a56cbf`, on the 32-core AMD VM, with no rack lost. In the first run the VM's cores waited for the host's
for 165 s in all, and in the others for under 20.

| seed | jobs an hour: no store | system tmpfs | regrow | share | share_of_system_tmpfs | share with the read-back |
|--:|--:|--:|--:|--:|--:|--:|
| 2253403791 | 3760 | 3418 | 3237 | 0.861 | 0.947 | 0.689 |
| 1851479076 | 4094 | 3230 | 3312 | 0.809 | 1.025 | 0.666 |
| 1798139708 | 4082 | 3217 | 3476 | 0.851 | 1.080 | 0.715 |

## After tokens, TLS and the gateway, timed alternately
Between `d48df29` and `90f6c51` came scoped tokens, TLS (off here), a checksum on every message, metrics, larger name records,
a stop for `rseq`, and head starts for runtime files. The two were built side by side on one 32-core AMD EPYC VM running nothing
else, and timed alternately, with a fresh seed for each pair:

    ./dev bench pipelines --jobs 32 --only rack-loss --seed SEED

Every run, in the order in which they were made. None had a wrong output or a failed job.

| seed | commit | jobs an hour: no store | rack lost | share_rack_loss | with the read-back | CPU % user / system / idle, rack lost | files lost | tasks rebuilt | held at the gate | cores waited for the host's |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 356567991 | `d48df29` | 3693 | 3242 | 0.878 | 0.728 | 74 / 15 / 11 | 52 | 108 | 165 | 48 s |
| 356567991 | `90f6c51` | 3987 | 3280 | 0.823 | 0.708 | 74 / 13 / 13 | 60 | 58 | 154 | 14 s |
| 2732606383 | `d48df29` | 3844 | 3242 | 0.843 | 0.685 | 75 / 13 / 12 | 89 | 120 | 146 | 7 s |
| 2732606383 | `90f6c51` | 3891 | 3270 | 0.840 | 0.675 | 75 / 13 / 12 | 128 | 114 | 161 | 4 s |
| 1251182329 | `d48df29` | 4257 | 3539 | 0.831 | 0.678 | 73 / 13 / 14 | 57 | 36 | 106 | 3 s |
| 1251182329 | `90f6c51` | 4182 | 3339 | 0.798 | 0.637 | 73 / 13 / 14 | 103 | 73 | 177 | 7 s |

**The newer commit had the lower share in all three pairs**: a median of 0.823 against 0.843, which is below the older one's
range. Yet with the rack lost it did 1.2% more, 0.9% more and 5.7% fewer jobs an hour. The first pair's gap is all in the
no-store run, which has none of the new code, and which differed by 8% on one seed. In the third pair the newer commit lost
nearly twice the files (it lost more in each pair), and held more tasks at the gate. So three pairs neither show a loss of
2 or 3% nor rule one out.

We read the changes for a cost for each task or byte, and found none of that size, so nothing was changed:

- `rseq` was the first suspect. `strace` shows one call in a task of this job, and a stop costs 7 to 20 µs of its 50 ms.
- Without TLS, files still go out by `sendfile`. The new checksum covers messages, and not files' bytes.
- Only the C library is large enough for a head start. That happens once in a cluster's life, and the other workers ask again
  after pauses of 2 ms that grow to 300 at most. It is on the clock here, and we did not time it.

## The last check, at full size
Commit `4d70ba4`, on one 32-core AMD EPYC VM running nothing else (125 GiB, Linux 6.18). `./dev bench pipelines` and `./dev bench rivals`
ran in turn, three times each, with their defaults. No run was left out or repeated, no output was wrong, and no job failed. The fixes
that came after this commit, up to `05b57f9`, were not timed on this job.

| seed | jobs an hour: no store | system tmpfs | regrow | rack lost | share | share_rack_loss | share_of_system_tmpfs | the three with the read-back | cores waited for the host's |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 2255052953 | 3787 | 3260 | 3254 | 3402 | 0.859 | 0.898 | **0.998** | 0.678, 0.672, 0.789 | 14 s |
| 1082060690 | 4079 | 3533 | 3635 | 3389 | 0.891 | 0.831 | 1.029 | 0.733, 0.663, 0.847 | 2 s |
| 1592165670 | 4127 | 3609 | 4072 | 3742 | 0.987 | 0.907 | 1.128 | 0.779, 0.681, 0.891 | 2 s |

**Do not quote the 0.987.** By [the profile](main-job-speed.md#what-is-next) the store's own work is over a tenth of the machine, so the VM
most likely became faster after the no-store run. In the first row the run that lost a rack was the faster, which is noise as well.
The runs of `rivals` gave 0.857, 0.774 and 0.890 with the rack lost ([rivals.md](rivals.md#the-last-check)). The median of all six is 0.87.

| | 2255052953: regrow | rack lost | 1082060690: regrow | rack lost | 1592165670: regrow | rack lost |
|---|--:|--:|--:|--:|--:|--:|
| time | 70.8 s | 67.7 s | 63.4 s | 68.0 s | 56.6 s | 61.6 s |
| time with no store | 60.8 s | 60.8 s | 56.5 s | 56.5 s | 55.8 s | 55.8 s |
| CPU % user / system / idle | 82 / 14 / 4 | 78 / 13 / 9 | 81 / 14 / 5 | 76 / 13 / 10 | 82 / 13 / 5 | 77 / 13 / 10 |
| durable rate | 349.4 MB/s | 349.4 MB/s | 376.5 MB/s | 376.5 MB/s | 359.2 MB/s | 359.2 MB/s |
| tasks saved | 29137 | 29137 | 30767 | 30767 | 28379 | 28379 |
| tasks held at the gate | 391 | 367 | 609 | 388 | 220 | 256 |
| bytes checkpointed | 18.2 GiB | 19.5 GiB | 18.9 GiB | 21.5 GiB | 16.2 GiB | 18.6 GiB |
| bytes fetched | 63.7 GiB | 62.8 GiB | 68.5 GiB | 67.2 GiB | 57.5 GiB | 57.6 GiB |
| files evicted | 1286 | 1319 | 1369 | 1396 | 1138 | 1299 |
| files lost | 0 | 93 | 0 | 153 | 0 | 77 |
| tasks rebuilt | 0 | 79 | 0 | 178 | 0 | 43 |
| afterwards: bytes read back | 9.0 GiB | 9.0 GiB | 8.6 GiB | 8.6 GiB | 8.4 GiB | 8.4 GiB |
| afterwards: time to read back | 19.9 s | 23.7 s | 14.8 s | 18.5 s | 15.7 s | 21.1 s |
| afterwards: tasks rebuilt | 1303 | 2179 | 1036 | 1179 | 1194 | 1740 |

The read-back is still the largest loss: it takes no store under a second. The benchmark does not say where its time goes. By arithmetic,
the reruns would fill the slots for 2 to 5 s if they are average tasks, while all the results, uncompressed, would take 25 to 28 s at the durable
rate. So we suspect the link, which carries the reruns' inputs too, but did not measure it.

## On `05b57f9`, on a 32-core Intel VM

| seed | no store, s | system tmpfs, s | regrow, s | rack lost, s | `share` | `share_rack_loss` | the latter with the read-back |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 1240248671 | 56.8 | 56.5 | 72.5 | 60.8 | **0.783** | 0.934 | 0.690 |
| 3489991356 | 68.2 | 72.5 | 72.6 | 72.9 | 0.939 | 0.935 | 0.704 |
| 2722363332 | 54.9 | 61.3 | 72.9 | 78.1 | **0.753** | 0.703 | 0.588 |

The first began just as other work ended. Its run with a rack lost was 16% faster than the one without, so the VM's speed moves by at
least that much. Even so, two shares under 0.80 are lower than the earlier 0.87 and 0.88 on such a VM, and the three pairs timed alternately
above also leaned the wrong way by 2.5%. **A small loss since tokens, TLS and the gateway is not ruled out.** It needs more pairs on this kind of VM.
