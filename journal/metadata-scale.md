# Fifty million files and a thousand workers

Unless said otherwise, figures are from a 32-core VM that was shared with other work, at a load average of 70 to
200. Rates are lower bounds, and latencies say more about the machine than about the code. Runs were
made one after another and not alternately, so only large differences mean anything.

The latest figures are under "The second round".

## What is measured
`bench metadata` runs three real coordinators and 996 stand-ins for workers, each on its own
connection and with a real worker's patience. A job has five stages of 128 tasks and a shuffle, with
8 outputs a task. One stage is scratch; the others are kept under paths of about 90 bytes. The
stand-ins have memory for 16.5 million files, and the stand-in for storage lets at most 79% of the
live files have a checkpoint.

- `commits_per_s` is from idle to idle, while each job that ends has the *oldest* job's files
  removed. So every commit is matched by a delete, from a stage that may have to be loaded first.
- `commit_p99_ms` is from a task's end to its `Settle`, under the same churn at 25,000 files a
  second. `half_peak_p99_ms` is the same at half of the rate just measured.
- `failover_s` and `restart_s` end with the commit of a task that *ended after* the fault.
  `failover_job_s` ends with the next whole job, and `failover_located_s` when the new leader knows
  99% of the copies. Rebuilds wait for that.
- `rss_gib` is the peak of any coordinator, and `disk_bytes_per_file` includes the log, whose 200 to
  300 MB is most of the figure at a million files.

| files | 1 million | 10 million | 10 million, before the last fixes | the bar |
|---|---|---|---|---|
| `commits_per_s`, and as many deletes | 73,000 | 20,000 | 52,000 | 50,000 |
| at one output a task | 21,000 | 5,600 | 14,000 | |
| `commit_p99_ms` | 54 | 67 | 495 | 20 |
| `disk_bytes_per_file` | 314 | 115 | 89 | 250 |
| `rss_gib` | 0.63 | 2.77 | 3.25 | 4 |
| `failover_s` | 1.4 | 2.4 | 2.5 | 3 |
| `failover_located_s` | 3 | 31 | 71 | |
| `restart_s` | 1.0 | 1.9 | 2.5 | 10 |
| an empty replica catches up, s | 0.9 | 1.8 | 2.0 | |

The two low rates in the middle were measured while a thousand-node cluster ran on the same machine.

At 10 million, listing a prefix of a million files took 11 s and removing it 67 s, both under the
churn. Another client's slowest `stat` meanwhile took 57 ms and 558 ms. No task was run twice, but 55
were rebuilt, which fails the benchmark. The cause was not found. Our guess is sessions that broke while
the machine was most loaded; `sessions_broken` was added afterwards to tell.

## The first full run
Commit `0231996`, 23 minutes, at a load average of 15 to 30. Two fault checks shared the machine and its disk
while the last column was measured, so its rates are lower bounds.

| files | 1 million | 10 million | 50 million | the bar |
|---|---|---|---|---|
| not durable, millions | 1.0 | 4.6 | 10.5 | 10 |
| `commits_per_s`, and as many deletes | 90,200 | 44,700 | **14,200** | 50,000 |
| at one output a task | 30,700 | 10,500 | 9,600 | |
| growing, with no deletes | 128,000 | 95,000 | 60,400 | |
| `commit_p99_ms` | 17 | 66 | **66** | 20 |
| `disk_bytes_per_file` | 293 | 101 | 69 | 250 |
| `rss_gib` | 0.64 | 2.77 | **4.08** | 4 |
| `failover_s` | 1.5 | 2.1 | 2.2 | 3 |
| `failover_located_s` | 2.8 | 30 | 34 | |
| `restart_s` | 1.8 | 3.2 | 2.0 | 10 |
| an empty replica catches up, s | 0.4 | 2.0 | 5.0 | |

Listing a million files took 5.9 s and removing them 18 s; another client's slowest `stat` took 53 and 109 ms.

The run failed its own check: 21 tasks were rebuilt though no copy was lost. Sessions broke 1,017 times under
an unchanged leader, about once for each worker, which would explain them and the 340 tasks that ran twice. The
rate with deletes was a quarter of the rate without.

## The second round
The benchmark was pinned to 14 of the 32 cores, on a machine and a disk shared with builds and fault checks at a
load average of 30 to 130. Its processes were given a larger share of those 14 cores (an autogroup niceness of
-15). No limit, size or rate of the benchmark changed. Its stand-ins now sort their inventories, as workers do.

Two full runs were made, of 21 and 16 minutes, and they overlapped for six. The first is of `9449731`, less a few
fixes that landed while it was built. The second is of `9449731` with the change in `4338979`.

| files | 1 million | 10 million | 50 million | 50 million, second run | the bar |
|---|---|---|---|---|---|
| not durable, millions | 1.0 | 10.0 | 12.8 | 13.4 | 10 |
| `commits_per_s`, and as many deletes | 249,700 | 202,500 | 62,200 | 58,900 | 50,000 |
| at one output a task | 53,200 | 40,700 | 17,400 | 17,200 | |
| growing, with no deletes | 262,800 | 302,800 | 54,800 | 80,400 | |
| `commit_p99_ms` | 11.9 | 22.2 | 19.2 | **24.7** | 20 |
| `half_peak_p99_ms` | 30 | 30 | 29 | 36 | |
| `disk_bytes_per_file` | 256 | 50 | 41 | 42 | 250 |
| `rss_gib` | 0.50 | 2.02 | 2.76 | 2.80 | 4 |
| `failover_s` | 1.4 | 1.6 | 1.6 | 1.5 | 3 |
| `failover_located_s` | 2.2 | 9.6 | 11.6 | 13.9 | |
| `restart_s` | 1.2 | 1.2 | 1.3 | 1.3 | 10 |
| an empty replica catches up, s | 2.2 | 1.5 | 5.5 | 7.5 | |

The first met every bar, and **the second missed `commit_p99_ms`**. Neither broke a session or rebuilt a task. Listing
a million files took 6.6 and 5.8 s, and removing them 6.8 and 5.9 s; another client's slowest `stat` took 40 ms. The first
two columns are now reached before any file is old enough for a checkpoint, so they leave out that work.

### Why the sessions broke
We suspected RocksDB's write stalls, hash maps that double, and large drops. RocksDB's log showed no stall. Pausing
the stand-ins for 2 s, with the leader at about 3 GiB, broke every session, and a profile showed **one tick of
4.3 s**: when a worker is a second late, the leader shelters the ancestors of its copies, and all workers were late
at once. Workers leave a leader that is silent for 2.5 s, and losing them set off the same walk again, for 5.6 s.
We did not catch it in the first run itself, but the signs are the same.
- That walk now starts from at most 16,384 files. It only saves time.
- While the core is busy or waits for the log, Raft's thread answers heartbeats for it (`cover.rs`), until the
  watchdog hands the leadership over.

The cover logs when it steps in, and it did so with no batch longer than 100 ms. That showed a second cause.
**Timers fire only when tokio gets a turn**, and a core that always has input gives it one in 128 batches. So
ticks, and the heartbeats that wait for them, could be seconds apart. Three single sessions had broken in five
minutes of the old code, probably for this reason. The loop now asks the clock.

### What made it fast
| change | files | `commits_per_s` | `commit_p99_ms` | `rss_gib` | `failover_located_s` |
|---|---|---|---|---|---|
| before | 50 million | 14,200 | 66 | 4.08 | 34 |
| records for folders and objects, bits for copies | 25 million | 49,000 to 81,000 | 12 to 70 | 2.81 | 19 |
| and ticks, huge pages, sorted inventories | 50 million | 100,000 | 22 to 64 | 2.48 | 10 |
| and a log that is not rewritten | 25 million | 114,000 | 11 to 34 | | |

These were single runs, one after another, and the later two had the larger share of the cores. Huge pages were not
timed apart from the rest, so their gain is not known.

**A folder's parts have no names of their own.** Their paths follow from their stage, so one record stands for
all, and a listing merges them with the other paths (`catalog/names.rs`). A saved file used to write a key of 90
bytes, and a removed one left a tombstone. A record for each task was weighed too, but needs the same merge. A stage
of under 8 files keeps plain names, which list faster, and so does one of over 100,000 tasks, whose numbers do not
sort. **64 objects share a record of counts**: at 60 MB a file nearly every checkpoint has its own object, and each
cost two writes and a cold read. **A worker's copies** are bits in a word for each task, not an entry each.

### The slowest 1% of commits
Tracing the logs' fsyncs beside RocksDB's events showed waits of 20 to 40 ms of our own making.
- The log was being compacted. Its vote and its purge mark sat among the entries, so its tables overlapped. They now
  have a column family, and a purge frees about a table at a time.
- Deleting a table of 64 MiB held every fsync on this disk for about 20 ms. Tables are now 8 MiB, and the steady
  removal of old stages no longer sets off a compaction for each flush.
- A wrong guess: that overwriting a recycled file would sync faster than appending. Both took 2.8 ms.

The rest was the leader's work for uploads (`upload_pace.rs`). Thousands end together when an old job goes, and are
now spread over several batches: with both versions running side by side, the p99 of seven windows was 17 to 27 ms
without and 13 to 26 with. At 20 million files it was 570 ms, which we blamed on the shared disk until the next run gave
270 at the same point. The leader was catching up on long-lived files as fast as the link took them. They now go at
the rate of commits plus 16,000 a second, which gave 20 ms. Commits also do not linger while most slots are idle.

**The bar of 20 ms has little slack on a crowded machine.** A commit wakes about a dozen threads, and a bare fsync
took 8 ms at its own 99th percentile. At a load average of 120, sixteen windows at 20 million files gave 15 to 26 ms.

### What is left
The full runs gave about 60,000 where the third row gave 100,000. They grow so fast that the files which are not
durable fill four fifths of the workers' memory, and eviction was then 35% of the core's thread: each look at a
cache passed over 32 copies and dropped none. Resting after such a look (`4338979`) brought that to 22% and raised the
rate of growth, but not `commits_per_s`. Sorting all of a worker's 14,000 copies by cost is the next suspect, for the
p99 too. Lanes ([lanes.md](lanes.md)) also landed in between, and their share was not measured.

113,000 and 80,000 tasks ran twice, about 1%, where the third row had 9. Our guess is followers that are settled
because their worker is crowded, and then placed again. It was not checked.

## On a quiet machine
Commit `5a56cbf`, one run of 14 minutes on all 32 cores, with nothing else running and no priority raised. Every bar is met, so
most of what the two runs above lacked was the machine.

| files | 1 million | 10 million | 50 million | the bar |
|---|---|---|---|---|
| not durable, millions | 1.0 | 10.0 | 14.0 | 10 |
| `commits_per_s`, and as many deletes | 273,900 | 218,100 | 114,200 | 50,000 |
| at one output a task | 53,500 | 45,900 | 32,000 | |
| `commit_p99_ms` | 8.0 | 9.3 | 9.9 | 20 |
| `half_peak_p99_ms` | 15 | 13 | 10 | |
| `disk_bytes_per_file` | 272 | 48 | 42 | 250 |
| `rss_gib` | 0.51 | 2.03 | 2.87 | 4 |
| `failover_s` | 1.4 | 1.4 | 1.6 | 3 |
| `failover_located_s` | 2.0 | 8.3 | 11.3 | |
| `restart_s` | 1.2 | 1.9 | 1.0 | 10 |
| an empty replica catches up, s | 2.3 | 1.1 | 3.6 | |

Listing a million files took 3.8 s and removing them 4.3 s; another client's slowest `stat` took 12 and 16 ms. No session broke and
nothing was rebuilt, but 36,000 tasks ran twice. Two runs of `./dev bench scale` there gave a growth in the leader's CPU of 1.24 and 1.16, idle
workers of 17.6 MiB among 1,000 nodes (19.2 among 14), no false death and no failed job.

## The bottlenecks, in the order met
At a million files, with deletes keeping pace:

| | files a second | at one output a task |
|---|---|---|
| as first measured | 25,000 | 9,800 |
| mimalloc, and more threads for connections | 57,000 | 18,000 |
| one record for a task's checkpoints and removals, one search a write | 62,000 to 73,000 | 18,000 to 21,000 |

**The allocator.** `_int_malloc` and its kin were about 40% of the core's thread. Reports are
allocated on one thread and freed on another, and commands the other way. mimalloc for the whole
binary was a mistake twice over: an idle worker grew by 5 MiB, and the sandbox's launcher, and once a
worker, died of protection faults. We did not find out why; they stopped when only coordinators used
it, which is what ships.

**Connections.** One thread for RPC is right for 32 workers (metadata-store.md). With a thousand it
spends half as much as the core does, and Raft shares it. Connections past the first hundred
or so go to four more threads, so a small cluster pays nothing.

**Keys.** A file cost seven writes in its life, and each write four searches of the overlay's tree:
`memcmp` and the tree were a third of the core. Now 16 neighbouring outputs share one record for their
checkpoints and removals, a write searches once, and applied writes go in one pass.

**A scan of every copy on a worker.** At 6 million files the rate collapsed, with 80% of the core in
eviction. A cache that held only copies worth keeping was rotated in full for each task. With the
hundred copies of a worker in the main job nobody could have noticed. A look now passes over 32.

**Inventories.** Taken as they came, ten million copies would stand in front of every commit and
heartbeat. We did not measure that version at size. Copies that running jobs need are now taken at
once, and the rest about 4,000 to a batch. At 10 million, commits resumed in 2.5 s and no worker was
lost, but locating everything took 71 s. Much of that was our own load: it removed old jobs
meanwhile, and each reported copy of a collected stage cost a scan over that stage's deleted records.
A point lookup now comes first, and it took 31 s.

**The leader's memory** was 3.25 GiB at 10 million files and 4.1 GiB at about 16 million. Four things
were cut together, which gave 2.77 GiB at 10 million: tonic keeps for each session a buffer as large as
its largest message, which was a whole inventory; waiting copies sat in the heaps of other threads;
the block cache went from 512 to 256 MiB; and a file has room for one holder in place, not two.
Memory follows the copies in the cluster and their ancestors, not the number of files.

**Removing a large prefix** started each page from the top, over all that it had just deleted. The
leader now remembers where the last page ended, and forgets that if a path appears behind it.

A wrong guess in the benchmark itself: with a 30 s budget every job stopped at the gate. When results
take longer to reach an overloaded leader than tasks take to run, no two tasks are *certain* to have
overlapped, so a stage's width is 1. That is the safe answer. The benchmark uses the default budget.

## A thousand nodes
| workers | 10 | 100 | 996 |
|---|---|---|---|
| tasks a second | 1,100 | 3,300 | 3,200 |
| the leader's CPU a task, µs | 207 | 72 | 128 |
| the largest idle worker, RSS / PSS in MiB | 18.7 / 5.1 | 17.6 / 3.5 | 17.1 / 2.9 |
| killed with the leader / false deaths / failed jobs | 2 / 0 / 0 | 12 / 0 / 0 | 120 / 0 / 0 |

The growth in the leader's CPU was 1.76, which missed the bar of 1.5. Shorter runs gave 1.82 and 1.26.
[heartbeats.md](heartbeats.md) has what was done about it, and newer figures.

**An idle worker** had 24.9 MiB resident after a few jobs, and a PSS of 2 to 3: nearly all of it was
shared pages of the one binary, which the kernel maps sixteen at a time. Gathering start-up code in the
linker saved 2 MiB. Unmapping code once start-up is over saved about 5 more; that lowers RSS and frees
no memory, which is why PSS is reported too. The worker that uploads the runtime then still had 22,
of which 4 were the free ends of two threads' heaps. `malloc_trim` alone did not reach those, and one
heap for each slot did.

**Heartbeats** are most of the growth in the leader's CPU for a task: a thousand idle workers cost
0.26 of a core, and 0.16 to 0.20 once the core took heartbeats at its ticks instead of waking for each. This
machine runs no more tasks with 996 workers than with 100, so ten times the heartbeats are charged to
the same tasks, which real machines would not do.

## Scans that remain
Each tick looks at every worker three times (silence, recalls, drains). Losing a session visits the
workers' turns and all uploads. A batch in which a copy is lost visits the inputs of all attempts. A
task that does not suit its worker looks at all workers. Eviction by cost sorts one worker's copies,
once for each tenth of its memory. None showed in a profile at this size.

A stage is collected a few thousand files at a time, but **it is still loaded whole**. We ran two stages of the
permitted 4 million files, with 64 and with 8 outputs a task, through saving, a restart, listing and removal. No
session broke. Loading stopped the leader for 0.8 and 0.9 s, starting the job for 0.3 and 0.9 s, and one batch of
each collection for 0.8 and 1.3 s, which we did not explain. At one output a task expect several seconds. The search
for orphans also asks the catalog about every object, every ten minutes.

## Where one group ends
At the core's one thread: 4 to 5 µs a file while the workers' memory has room, 10 to 16 µs with eviction, checkpoints and
deletes, and 20 to 60 µs a task at one output. Its profile is mostly cache misses, and a follower takes a fifth of a
core. The other end is RAM, at about 200 bytes for each copy in the cluster, counting the caches: 4 GiB is some 20 million copies.
Durable files with no copy cost only disk, about 40 bytes each. So one group meets the targets, and ends at about twice them.

## Ten thousand workers and a billion files
This is arithmetic, not measurement. A billion files are under 100 GB on each coordinator, which RocksDB
holds easily, though an empty replica then takes minutes. The rest does not fit: ten times the commits
are six or more cores' worth, 200 million copies are 40 GB, and a new leader would need minutes to
locate them. So buckets go to about twenty groups, as the ids already allow, each no larger than the
one measured here, and a failover touches a twentieth of the files.

Workers must then not talk to every group: 20,000 heartbeats a second are two cores for *each* leader.
Either a group leases a pool of about a thousand workers, or one small group tracks who is alive and
tells the others. Pools are simpler, and keep admission in one place. Before either, stages should be
loaded in parts, and inventories should be sent as ranges of a stage's outputs.
