# The metadata store

Figures are from a 32-core VM with one ext4 disk, shared with other work (load average 15 to 22
unless said otherwise). Three coordinators ran as processes on it, each fsyncing. `speed.rs` in the
coordinator's tests prints the figures for commits and failover.

## The problem
A task's successor starts only when the task's outputs are in the log, so commit latency is on the
main job's critical path, and the coordinators' CPU comes out of the same cores as the tasks. At the
other end of the scale, 50 million files must not make a restart or a failover slow.

## The log carries writes, not commands
The usual design logs commands and has every replica run them. It was not built. Our decisions rest
on state that is deliberately not in the log (who holds which copy, who is alive), so replicas could
not repeat them, and a bug in the core would stop every replica at the same entry on every restart.

So only the leader runs a core. It reads RocksDB and emits key-value writes, and followers apply
those without understanding them. The price is that the core runs ahead of the log, and its writes
are right only on top of exactly its own earlier ones. Each entry therefore carries the core's epoch
and a running number, and the state machine ignores one that was logged in another term or out of
turn. That also makes it harmless to propose an entry twice.

Reading openraft's source changed the plan in three places:
- Its default leader id allows several leaders in one term. Ids are unique by epoch, so we use the
  standard one.
- A leader that loses its majority does not step down, and may regain it in the same term. We had
  meant to drop the core then, but that term could not have had a second one. The core is kept
  instead, with its clock stopped, and its callers are turned away after 2 s.
- Its snapshots and purges count entries, and ours differ in size by a factor of 10,000. We trigger
  both by bytes, and hold purges while a snapshot is sent.

One entry is in flight at a time, and whatever the core emits meanwhile is merged into the next.
Deeper pipelining was not tried: each disk does one fsync at a time either way. Output without writes
waits for a round of heartbeats instead. There are no leases.

## What a commit costs
The first version took 3 ms of CPU, over the three processes, for each commit of a lone client. At
the main job's 600 tasks a second that would be more than a core. We guessed that the cause was the
empty message that openraft sends after each commit to announce it, which doubles the messages.
Dropping it did little. Most of the cost was tokio waking other threads. Two alternating rounds, with
a stand-in core that only stores each request:

| | a lone write, median | CPU a lone read | CPU a write, 32 clients | writes a second, 512 clients |
|---|---|---|---|---|
| 32 threads, every message | 1.34, 1.73 ms | 1.0 ms | 255, 317 us | 43,000, 39,000 |
| 32 threads, no announcements | 1.29, 1.60 ms | about 1 ms | 205, 276 us | 45,000, 37,000 |
| 2 threads | 1.58, 1.66 ms | about 1 ms | 210, 237 us | 37,000, 34,000 |
| **1 thread** | 1.14, 1.20 ms | 0.50, 0.55 ms | 141, 148 us | 26,000, 24,000 |
| 1 thread, applying on it too | 1.11, 1.20 ms | 0.70, 0.66 ms | 151, 138 us | 23,000, 21,000 |

We took one thread for RPC and Raft; the core, the log's writer and RocksDB have their own. It gives
up a third of the peak rate of *separate calls*. Tasks do not arrive that way but on workers'
streams, several files to a report. Applying on that thread bought nothing, and a stall in RocksDB
would have stopped heartbeats. What is left has no hot spot: in a profile, fdatasync was 13%, and no
function of ours above 1%. Idle, the three together use about 1.5% of a core.

In the pipelines benchmark (24 jobs, 32 workers, about 300 tasks a second on average, every core busy),
the leader took 0.2 of a core and each follower 0.09: 1.2% of the machine, of which the core's thread
was a seventh. We had thought of spacing commits out to save CPU, and did not, since that is all there
is to win. On fewer cores it is more, and later we did ([background-cost.md](background-cost.md)).

## A slow disk must not cause an election
Heartbeats have their own connections, and appending to the log only puts entries in memory for the
writer's thread. With strace delaying every fsync of all three logs by 7 s, at a load average of 55,
a `put` took 14 s (two commits), and there was no election and no lost worker. A follower stands
after 1.3 to 1.7 s of silence. From killing the leader to the next commit took 1.29 to 1.41 s in five
runs, and from starting all three to the next commit 0.6 s, on a small state.

## RocksDB, twice
The log and the state are separate databases, so that a state can be swapped by rewriting one small
file. Only the log is fsynced. The state has no write-ahead log: its position is in the same batch as
its data, so a crash takes it back to a flush, at most a few 32 MiB buffers ago.

No snapshot is kept. A kept checkpoint is hard links, which would pin every table that compaction has
since replaced. Raft's "snapshot" is only a flush, and the checkpoint is made when a follower is
known to be listening and removed when it has been sent.

The state machine alone, loaded by a throwaway test with 44-byte paths and 32 random bytes a value,
at low priority, while the load average rose to about 50 during the last row:

| records | applied a second | slowest apply | bytes a record | random read, present / absent | checkpoint | open | peak RSS |
|---|---|---|---|---|---|---|---|
| 1 million | 1,250,000 | 7 ms | 49 | 6 / 1 us | 8 ms | 7 ms | 116 MiB |
| 10 million | 1,240,000 | 23 ms | 44 | 15 / 7 us | 2 ms | 40 ms | 423 MiB |
| 50 million | 500,000 | 3.4 s | 45 | 40 / 24 us | 3.7 s | 49 ms | 645 MiB |

The two figures in seconds were not explained; the machine was saturated by then. This is not the
metadata benchmark: there was no core, log or network in it. Other stores were compared only on
paper, and RocksDB was chosen for its file-level checkpoints.

## postcard over tonic, not prost
The design first said prost. Messages are the core's serde types and openraft's, and prost would
need a second copy of each and conversions both ways. tonic takes any codec, so we keep HTTP/2's
streams, flow control and keep-alives. The two were not timed against each other. What we give up is
evolving a message field by field: any change raises the wire version, and nodes of different
versions refuse each other. So there are no rolling upgrades across such a change.
