# Journal

Why regrow is built as it is: each problem, what was tried, what was measured, and what went wrong.
*Marlow* is the platform that it is designed for: 400 workers that write 35 GB/s, against 2 GB/s of
durable storage. An entry's figures are of the code as it then was.

## Measuring

- [main-job.md](main-job.md): the workload behind the number that matters, and how it is verified.
- [baseline.md](baseline.md): that number, commit by commit.
- [main-job-speed.md](main-job-speed.md): where its time goes, and what has been done about that.
- [rivals.md](rivals.md): memory copies, write-through and Ray, and how each was made fast.

## Lineage and the budget

- [budget-unit.md](budget-unit.md): what "original job time" means when a stage has many tasks.
- [lineage-records.md](lineage-records.md): what the catalog records, and when it lets go.
- [checkpoint-choice.md](checkpoint-choice.md): which cut to save and when, and the policies that lost.
- [recovery-order.md](recovery-order.md): what to regrow after a failure, and in what order.
- [eviction.md](eviction.md): what a full worker gives up first.
- [repeatable-tasks.md](repeatable-tasks.md): making ordinary programs give the same bytes twice.

## Bytes

- [memory-tier.md](memory-tier.md): how a worker holds files, and stays within its memory.
- [client-fetch-path.md](client-fetch-path.md): where a fetched chunk lands, and what that costs.
- [checkpoint-format.md](checkpoint-format.md): the format of a checkpoint, and when to compress.
- [durable-service.md](durable-service.md): the bundled S3 service, its throttle and its syncs.

## Coordinators and clients

- [metadata-store.md](metadata-store.md): Raft over RocksDB, with a log of writes and not commands.
- [restarted-coordinators.md](restarted-coordinators.md): coming back with an old or empty disk.
- [metadata-scale.md](metadata-scale.md): fifty million files, a thousand workers, and where one Raft group ends.
- [client-silence.md](client-silence.md): telling a silent node from a busy one.
- [local-launcher.md](local-launcher.md): why `regrow up` has no daemon.

## Checking

- [fault-check.md](fault-check.md): holding real processes to the promises under faults, and the runs made.
- [bugs-found.md](bugs-found.md): the bugs that the checks found, and their fixes.

## Bars
