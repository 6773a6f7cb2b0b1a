# The baseline of `./dev bench pipelines`

The first baseline is commit `fe352d26f6328a78d0adb05570f00a3af425dfcb`. Its tasks run in namespaces
but are not pinned, and its checkpointer is Edge.

The machine is a 32-core VM running nothing else (AMD EPYC, 125 GiB, Linux 6.18). Each row is one
whole `./dev bench pipelines` with its defaults. Add later commits below.

| commit | what it is | seed | jobs an hour: no store | system tmpfs | regrow | rack lost | share | share_rack_loss | share_of_system_tmpfs | wrong | failed |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `fe352d2` | namespaces, not pinned; Edge | 790736946 | 4716 | 3722 | 3544 | 3013 | 0.752 | 0.639 | 0.952 | 0 | 0 |
| `fe352d2` | the same, on a busier host | 2016633305 | 3956 | 3010 | 2616 | 2527 | 0.661 | 0.639 | 0.869 | 0 | 0 |

## Reading the first two rows

They are the only two that were made. The VM's host has other tenants: the VM's cores waited for the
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
