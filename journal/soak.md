# An hour under load: what grows

Every other benchmark uses a fresh cluster for a few minutes, so none could show a leak. `./dev bench soak` keeps one
busy for an hour. Its plot and figures are in [docs/performance.md](../docs/performance.md#an-hour-with-failures).
All runs here were on one 8-core AMD EPYC VM.

## How it measures

- **A restart hides a leak.** One rack's workers and one coordinator are never killed, and the run fails if their processes
  change. The leader and the durable service are killed only in the first third, so one core lives through all that is judged.
- **The disk says little about metadata.** For the first 3.5 minutes of a trial the state's folder stayed at 4.1 MiB, since all
  of it was in RocksDB's write buffer. So the leader got a request, `CountRecords`, that counts the catalog by table. It reads
  every record each 5 s, which is load that a real cluster does not have.
- **The rule** was fixed before the hour: the last quarter's mean is at most a tenth, plus noise, above the third's. Steady growth
  from nothing gives two fifths. It is weak on a large base: in the first trial it called the Raft log level at 41 and then 46 MiB,
  when nothing had ever been purged. So the table has slopes, and the plot has to be looked at.

## What grew, and was fixed

Two trials of 8 minutes, with tasks of 2 MiB and 30 failures each, came before and after these changes.

| what | before | now |
|---|---|---|
| The Raft log, and a descriptor for each of its tables | Kept 128 to 256 MiB beside a catalog of about 1 MiB. At the trial's 95 KB/s the first purge would have come after 45 minutes. | Keeps once or twice the state's size, at least 8 MiB and a minute, and at most as before. In the hour its folder averaged 50.3 and 50.7 MiB in the last two quarters, with RocksDB's write-ahead files. |
| The state's block cache | Blocks of tables that had been compacted away stayed until all 256 MiB were full. Found by reading; a test then cached 21 MiB of a state of 1 MiB. | RocksDB's `uncache_aggressiveness` drops them. The test stays under 5 MiB. |
| A worker's log | A line for each attempt that the leader stopped: 60 KB in 3 minutes. | Those are not logged: 1 to 3 KB. Nothing rotates a log, and in the hour a worker wrote about 30 KB in 47 minutes. |

A fixed, smaller log was the simpler choice, and was not tried: a large state under a fast log would be sent whole to any
coordinator that lagged by seconds. With the floor of a minute, a log that grows by 128 MiB a minute is purged as before.

## What still grows

**Records of ended jobs**, for 24 hours: 1,200 of them and 859 KiB after the hour, and an entry each in the index of expiries.
A limit by count would have flattened the plot, and we chose against it. A client learns how its job ended from that record, and a
later job finds a handed-off stage through it, so a limit low enough to act within the hour would let one busy user take both from
everyone else. The simulator's `metadata_stops_growing_while_each_job_replaces_the_files_of_the_last` skips the day and sees them go.

Remembered answers rise for their 30 minutes and then stay level. From reading: an upload that is abandoned
after its bytes were stored keeps its object for 24 hours.

## Wrong guesses

- We expected orphans to pile up in durable storage, since killed workers leave objects and deletions fail while the service is
  down. Once all was deleted, the trials each left 7 objects and 2.7 MiB or less, and the hour 21 and 77.7 MiB. The program and
  its runtime files are among those. So the guess may be partly right: 14 objects and 75 MiB are not explained. They were counted 30 s
  after the last deletion, and may have been abandoned uploads or orphans that the next search, within 10 minutes, would have found.
- We expected the folders of dead attempts, or their processes, to collect on the spared workers. They did not.
- The durable service's threads jumped from about 15 to 132 in the first trial, which looked like a leak. They then stayed at 132,
  with about 140 MiB resident. Probably a burst starts them and steady work keeps each from idling out. In the hour they fell to 2 once the load ended.

Jobs came more slowly towards the end: 20.6 a minute in the first 40 minutes, and 17.7 in the last 20. We do not know why. No
no-store run followed, so a change in the VM's speed cannot be told from one in regrow's.

A first hour, on `4d70ba4`, was stopped after 10 minutes because the product changed. It had shown no error.
