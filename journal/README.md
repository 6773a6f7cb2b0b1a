# Journal

Why regrow is built as it is: each problem, what was tried, what was measured, and what went wrong.
*Marlow* is the platform that it is designed for: 400 workers that write 35 GB/s, against 2 GB/s of
durable storage. An entry's figures are of the code as it then was.

## Measuring

- [main-job.md](main-job.md): the workload behind the number that matters, and how it is verified.
- [baseline.md](baseline.md): that number, commit by commit.
- [main-job-speed.md](main-job-speed.md): where its time goes, and what has been done about that.
- [lanes.md](lanes.md): keeping a chain of tasks in one slot, and the model that it was tuned on.
- [background-cost.md](background-cost.md): what coordinators and checkpoints take from the jobs beside them.
- [rivals.md](rivals.md): memory copies, write-through and Ray, and how each was made fast.
- [separate-machines.md](separate-machines.md): the main job on up to 48 VMs, and what their network does to it.
- [tail.md](tail.md): the slowest jobs when a rack is killed at the peak.

## Lineage and the budget

- [budget-unit.md](budget-unit.md): what "original job time" means when a stage has many tasks.
- [lineage-records.md](lineage-records.md): what the catalog records, and when it lets go.
- [checkpoint-choice.md](checkpoint-choice.md): which cut to save and when, and the policies that lost.
- [recovery-order.md](recovery-order.md): what to regrow after a failure, and in what order.
- [eviction.md](eviction.md): what a full worker gives up first.
- [repeatable-tasks.md](repeatable-tasks.md): making ordinary programs give the same bytes twice.
- [launch-cost.md](launch-cost.md): what pinning costs each task, and how most of that was removed.
- [python-speed.md](python-speed.md): TPC-H in Python stages against plain processes, and what a first run costs.

## Bytes

- [memory-tier.md](memory-tier.md): how a worker holds files, and stays within its memory.
- [client-fetch-path.md](client-fetch-path.md): where a fetched chunk lands, and what that costs.
- [io.md](io.md): large files against no store and Alluxio, and a file that every worker reads.
- [python-files.md](python-files.md): buffers that outlive their worker, a race in DuckDB, and when a file counts as written.
- [checkpoint-format.md](checkpoint-format.md): the format of a checkpoint, and when to compress.
- [durable-service.md](durable-service.md): the bundled S3 service, its throttle and its syncs.

## Coordinators and clients

- [s3-gateway.md](s3-gateway.md): S3 over immutable files: where parts wait, folders, ETags and overwrites.
- [metadata-store.md](metadata-store.md): Raft over RocksDB, with a log of writes and not commands.
- [restarted-coordinators.md](restarted-coordinators.md): coming back with an old or empty disk.
- [metadata-scale.md](metadata-scale.md): fifty million files, a thousand workers, and where one Raft group ends.
- [heartbeats.md](heartbeats.md): sending them only in silence, and what that saves a leader of a thousand workers.
- [client-silence.md](client-silence.md): telling a silent node from a busy one.
- [tokens.md](tokens.md): scoped tokens, and why a worker asks the leader instead of checking a pass.
- [tls.md](tls.md): TLS on every port, what it costs, and how a mismatch explains itself.
- [dashboard.md](dashboard.md): what the dashboard asks of the leader, and what that costs.
- [python-recipes.md](python-recipes.md): storing a function as source, as a pickle, or as both; and `fork`.
- [local-launcher.md](local-launcher.md): why `regrow up` has no daemon.
- [new-user.md](new-user.md): what a newcomer without root ran into, and what an interrupt left behind.
- [metrics.md](metrics.md): what a scrape costs, when a node is ready, and what systemd may not take from a worker.

## Checking

- [fault-check.md](fault-check.md): holding real processes to the promises under faults, and the runs made.
- [soak.md](soak.md): an hour under load and failures, what kept growing, and what still does.
- [bugs-found.md](bugs-found.md): the bugs that the checks found, and their fixes.

## Bars

Misses are in bold. The entries and [docs/performance.md](../docs/performance.md) name each run's machine. A row that names no
commit is of the one above it, but for the corpus, which is a test.

| what | bar | measured |
|---|---|---|
| `pipelines` (`05b57f9`, Intel), three runs: `share_rack_loss` | 0.70 | 0.934, 0.935, 0.703. With the read-back on the clock, 0.59 to 0.70 |
| `pipelines`: `share`; `share_of_system_tmpfs` | 0.80; 1.0 | **0.783**, 0.939, **0.753**; **0.780, 0.998, 0.841** |
| `pipelines` (`4d70ba4`, AMD), three runs: `share_rack_loss` | 0.70 | 0.898, 0.831, 0.907; in `rivals`, 0.857, 0.774, 0.890. With the read-back on the clock, 0.63 to 0.70 |
| `pipelines`: `share` | 0.80 | 0.859, 0.891, 0.987. With the read-back, 0.68 to 0.78 |
| `pipelines`: `share_of_system_tmpfs` | 1.0 | **0.998**, 1.029, 1.128. With the read-back, 0.79 to 0.89 |
| `pipelines`: `wrong_outputs`, `failed_jobs` | 0, 0 | 0, 0 |
| `tail` (`0492b8c`, 8 slots), 1,008 jobs: `p99_over_no_fault` | 1.5 | 1.14; with the leader killed too, 1.13. On `4d70ba4`, 1.01 and 1.14 |
| `rivals` (`4d70ba4`), three runs: `over_two_copies` | 1.1 | **1.07, 1.05**, 1.17. With the read-back, 0.93 to 0.99 |
| `rivals`: `over_three_copies` | 1.3 | **1.21, 1.20**, 1.32 |
| `rivals`: `over_write_through` | 4 | 10.6, 9.6, 10.4 |
| `rivals`: `over_ray` | 1.25 | 1.40, 1.36, 1.60 |
| `io` (`05b57f9`, 8 cores), three runs: `write_share` | 0.6 | **0.56, 0.59**, 0.67 |
| `io`: `local_read_share` | 0.85 | **0.64, 0.66, 0.74** |
| `io`: `remote_read_share` | 0.75 | **0.68**, 0.751, 0.755 |
| `io`: `write_over_alluxio` | 4 | **1.9, 2.5, 2.3** |
| `io`: copies that a hot file's first holder sends, of 31 | not the limit | 2, 2, 2 |
| `machines` (`4d70ba4`, 2 cores a worker), three runs: 16 and 48 workers, of linear from the median at 4 | 0.80 | 16: 1.22, 1.12, 1.15. 48: 1.01, 1.05, 0.89; against the best run at 4, 0.84, 0.87, **0.74** |
| `machines` (`4d70ba4`): `over_two_copies` at 16 workers | 1.5 | 1.68, 1.52, 1.69; with 4 cores a worker, on `8b5c8b8`, **1.23, 1.18, 1.25** |
| `python` (`05b57f9`, 8 cores), three runs: `read_share` | 0.8 | 1.90, 2.46, 1.59; for files of 4 MiB, which have no bar, 0.53 to 0.62 |
| `python`: `tpch_wrong`, `tpch_slowdown` | 0, 1.5 | 0; 1.27, 1.25, 1.22. A cluster's first run of them, 1.94 to 1.98 |
| corpus: deterministic programs accepted | 15, all | 32 of 32 |
| corpus: others refused / repeat / do neither | of 40: at least 28 / the rest / at most 3 | of 54: 39 / 12 / 3 |
| `sandbox` (`0492b8c`, 8 cores), three runs: `launch_overhead_ms` | 5 | 0.57, 0.59, 0.99 (a shell pipeline is 1.7 times slower, pandas 1.2 to 1.4, DuckDB 1.3 to 1.6) |
| `sandbox`: `io_slowdown` | 1.1 | 1.075, 1.093, 1.091 |
| `marlow` (`0492b8c`), three seeds: `worst_exposure_over_budget` | 1 | 1.000 in each |
| `marlow`: `slowdown_p99` | 1.25 | 1.18, 1.18, 1.17, on the seeds that it was tuned on |
| `marlow`: `bytes_over_optimum` | 1.6 | 1.46, 1.48, 1.47, with the saves of spare bandwidth turned off |
| `recovery` (`0492b8c`, 8 cores), three runs: `budget_violations`, `lost_files` | 0, 0 | 0, 0 |
| `recovery`: `first_read_p99_over_budget` | 2 | 1.91, 1.10, 1.30 for a killed rack; **4.1, 2.6, 2.7** for a frozen one, and **3.6, 3.4, 4.0** for all workers |
| `recovery`: `rerun_over_minimum` | 1.2 | 1.12, 1.14, **1.21**; on `4d70ba4`, 1.16, 1.11, **1.51**. All are of the frozen rack: every kill gave 1.00 |
| `pressure` (`0492b8c`, 8 cores), three runs: `failed_jobs`, `lost_files`, `peak_memory_over_limit` | 0, 0, 1.05 | 0, 0, 1.000 to 1.001 |
| `metadata` (`05b57f9`, 16 cores of a busy machine), one run at 50 million: `commits_per_s` | 50,000 | 85,100; on `5a56cbf` and a quiet machine, 114,200 |
| `metadata`: `commit_p99_ms` | 20 | 16.7; on `5a56cbf`, 9.9 |
| `metadata`: `rss_gib`, `disk_bytes_per_file`, `failover_s`, `restart_s` | 4, 250, 3, 10 | 2.76, 42, 1.6, 1.9 |
| `scale` (`05b57f9`), two runs: `nodes`, `false_deaths`, `failed_jobs`, `idle_worker_rss_mib` | 1,000, 0, 0, 20 | 1,000, 0, 0, 17.4 and 17.2 |
| `scale`: `leader_cpu_per_task_growth` | 1.5 | 1.12, 1.01 |
| `soak` (`0492b8c`, 8 cores), an hour with 63 failures: gauges that level off | all | **31 of 33**. These grow: `records.jobs`, `catalog_kib.jobs`. Ended jobs are kept for a day ([soak.md](soak.md)) |
| `faults`, 30 minutes on 8 cores (`05b57f9`): `faults`, `operations` | 300, 1,000,000 | 733; 3.4 million. Plain and with TLS on `0492b8c`: 716, 705; 3.1 and 3.3 million. On `4d70ba4`: 723, 727; 2.7 and 3.2 million |
| `faults`: `violations` | 0 | 0; on `0492b8c`, 0, 0; on `4d70ba4`, 0, 0. But one upload stalled for 31 s, and on `0492b8c` one for 44 s ([fault-check.md](fault-check.md#repeated-on-05b57f9-with-the-keep-alive)) |
| simulator (`0492b8c`): seeds with a violation | 0 of 10,000 | 0 of 10,000; on `4d70ba4`, 0 of 10,000 others |
| planted bugs missed (`4d70ba4`) | 0 of 6 | **1 of 10**, on a busy machine ([fault-check.md](fault-check.md#the-last-check-on-4d70ba4)) |
| planted bugs missed (`93f907c`), with the drill mended | 0 of 6 | 0 of 10, on the seed that missed and a busy machine ([fault-check.md](fault-check.md#checks-that-could-pass-without-checking)) |
| on 11 VMs, with power cuts (`05b57f9`), 49 faults a run: violations | 0 | 0 in 777,522 operations, with the seed that had failed, and 0 in 809,515 with a new one. On `4d70ba4`, **2** in 576,553, both reads that hung. On `0492b8c`, 0 in 732,380: it has that bug too, and its seed did not meet it |
