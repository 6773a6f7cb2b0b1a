# The local launcher has no daemon

**Problem.** `regrow up` serves three users who want different things. A person wants one command to
start and one to stop. A script kills nodes by the pids in `status`, empties their folders, and runs
`up` again. A test or a benchmark wants to kill a rack in the middle of a job, and must leave no
process behind, even if it is killed itself: each leaked worker holds its memory.

**Options.** A supervising daemon would know its children for certain. But it is one more process that
a fault test can kill, after which the nodes have to be found some other way anyway, and it would be
tempted to restart a node that a test wants dead. It was not built. Instead all that is known is in the
cluster's folder, and any process can open that. The rest of this entry is what that costs.

## Knowing that a node is gone
A restart needs the old process's port and its RocksDB lock. We killed a real coordinator with SIGKILL
and tried to bind its port, 60 times for each of three ways of waiting, taken in turn (a throwaway
script, on a busy machine):

| waited for | port still taken |
|---|---|
| nothing: `kill` has returned | 60 of 60 |
| `/proc/PID/stat` shows a zombie | 30 of 60 |
| the process's pidfd is readable | **0 of 60** |

The middle row is the trap. `/proc` shows a zombie when the first thread has ended, while the others
still hold the descriptors. So the launcher waits on pidfds, and signals through them too. A record is
a pid, a start time and a boot id; the pidfd is opened first and the record checked after, so a
recycled pid is never signalled.

## Ports
Workers take any port and tell the leader. Coordinators and the durable service are known by address
for life, so theirs are drawn at random from outside the kernel's ephemeral range, where an outgoing
connection cannot take one while its node is down. Between choosing a port and its node binding it,
the launcher holds an abstract Unix socket named after the port. That has the port's own scope, the
network namespace, and vanishes with its holder, which a lock file does not. The end-to-end tests start
up to 32 clusters at once. At first the claim ended once the node was up, and one test met another's coordinator on
the port of one that it had killed. It now lasts for as long as a process has the cluster open. What is left: the port
of a node that is down, in a cluster that nobody has open, is not reserved, and `up` then fails with the node's log.

## Not outliving a test
`PR_SET_PDEATHSIG` looks made for this, and was not used: it fires when the *thread* that started the
child ends, and it cannot cover a node that a test restarted through `regrow up`. The guard instead
starts a `regrow down` that waits for the end of a pipe. Dropping the guard and being killed are then
the same path, so every test exercises it.

## Creating only once
`up` sends `Create` only while a marker file, written before the plan, still exists. Asking the
coordinators whether they are empty would be simpler, and would quietly make a new cluster out of
one that had lost its disks.

## Measured
One run each, on 32 cores at a load average of about 65, with a soft limit of 1,024 open files:

| nodes | first `up` | `down` | `up` again |
|---|---|---|---|
| 8 | 0.15 s | 0.02 s | 0.6 s |
| 104 | 0.4 s | 0.05 s | 1.5 s |
| 1,000 | 7.8 s | 0.3 s | 7.6 s |

Nodes are started one after another. At these figures that is not worth changing.
