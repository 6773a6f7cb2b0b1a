# Checking the promises from outside

**The problem.** The store's own tests were written by those who wrote the store, and its simulator drives
only the core. Nothing held real processes, sockets and disks against the promises while they failed under
load. `crates/check` and [docs/promises.md](../docs/promises.md) were written from the documents and the client
API. The store's decisions were first read afterwards, to plant bugs in them.

## Choices

Only the first of these was compared by trying; the rest were reasoned, and worked.

- **nftables, not netem.** netem was tried first, and this kernel does not have it. Every host is a network
  namespace behind one router, and a fault is one table with one `drop` rule, so overlapping faults need no
  bookkeeping. It needs no root. The price is that there is loss but no delay; a proxy slows the data ports.
- **Its own launcher.** `regrow::local` puts every node on loopback, where one cannot be cut off from another.
- **Files follow from two numbers.** A file is a seed and a size, and a task's outputs follow from its inputs'
  seeds. So the checker knows every right answer, to any range, without running a task or keeping a byte.
- **Porcupine for reused paths, arithmetic for jobs.** A search is needed only where a path is written more than
  once. Those paths live in folders of three that are abandoned after five seconds, so a listing can be one atomic
  step of the model and each search stays small. porcupine-rs was chosen for its deadline. It has a flaw: it
  depends on criterion, which brought about 30 crates into the lock file.
- **A change with no answer either has an effect or comes last.** If it could also do nothing at any moment, the
  search would try every subset of such changes.
- **The budget's audit is a lower bound.** A killed leader can lose its last lines of trace, and a lost "durable"
  would look like a broken budget. So the audit starts afresh whenever a worker joins. It is still tight: the worst
  exposure in each run of the real store was 0.996 to 0.999 of the budget, and with the gate removed it was 2.9.
- **Everything is read twice at the end,** the second time after all workers are killed, since a copy in memory
  hides a checkpoint that was wrongly collected.
- **Bugs are planted by editing a scratch copy,** not behind a feature, so that no build of the product can have
  one. A unit test fails when an edit no longer fits.
- **The fuzzer makes values through serde,** not only by damaging bytes, so that they get past the parser and new
  messages are covered unasked. It has no coverage feedback.

## What the planted bugs taught

The first pass caught five of six. **Evicting a quarantined recipe's last copy was missed.** The drill filled the
durable disk, had the recipe quarantined, and then wrote one and a half times the cluster's memory. The traces showed
that this flood was over in 0.7 s. The store never evicts a file while it is being uploaded, and the likely cause
is that the first doomed rescue uploads outlasted the flood. With a flood of ten seconds the same binary lost three
files. A fault that is injected is not a fault that bit, and only the planted bug showed the difference.

Two bugs have windows too narrow to leave to chance: acknowledging before logging, and the old disk's vote. The first
has a drill, and the second opens every run.

The second pass caught all six, in 3 to 386 s each. The old disk takes longest, because the cluster that it wrecks
has its full 300 s to recover before the history is judged.

## Runs

On a shared machine of 32 cores, with a load average between 30 and 160. Each row is a different commit.

| seed | workers | time | faults | operations | rebuilds | recovery | peak memory | violations |
|---|---|---|---|---|---|---|---|---|
| 2 | 6 | 5 min | 96 | 450,410 | 10,496 | 20 s | 0.87 | 0 |
| 4 | 6 | 30 min | 545 | 2,237,504 | 27,696 | 53 s | 0.94 | **2** |
| 5 | 4 | 15 min | 273 | 889,881 | 10,454 | 26 s | 0.98 | 0 |
| 1 | 3, on 2 cores, without root | 2 min | 34 | 73,528 | 240 | 6 s | 0.98 | 0 |

Seed 4's two violations were one event: a damaged upload got an error that was not retryable
([bugs-found.md](bugs-found.md)). The second was the checker's own mistake. It took a write with such an error to have
happened, and then found no order for what followed. Its outcome now counts as unknown, and the error is still a
violation.

Two more runs of 30 minutes were made on `c8f9900`, at once. Seed 4 had 545 faults, 3,320,339 operations and no
violation. Seed 2194138097 had 536 faults, 3,231,854 operations and **2**: twice, a coordinator whose disk was full
aborted while exiting. Nothing was lost or wrong. That is fixed, and the same seed has passed since (below).

## After the speed work

Lanes, forwarding, zstd, commits in parts and removal in steps all came later. The check as it stood passed on them, twice.
But it **could not have met most of them.** Its largest file was 700 KiB, and forwarding starts at 1 MiB. Its largest stage
had a few dozen files at most, and steps start at 4,096. Every worker had one slot. So each client got one more actor, which
runs jobs that are large in one way each, and half the workers got three slots. Nothing was taken out.

Whether that reaches what it aims at was counted from the traces of seven minutes. 18,037 of 60,638 attempts were followers.
Of 58 hot files, 17 were fetched by three or more workers at once, which is when a holder refers. 32 jobs had 8,712
paths, and 28 a description of 5 MB.

| commit | load | seed | time | faults | operations | rebuilds | recovery | peak memory | violations |
|---|---|---|---|---|---|---|---|---|---|
| 057a486 | old | 2194138097 | 30 min | 531 | 1,713,483 | 26,638 | 50 s | 0.98 | 0 |
| 057a486 | old | 3980815151 | 30 min | 525 | 1,759,170 | 27,304 | 41 s | 0.99 | 0 |
| ce7ac27 | new | 3542442585 | stopped at 7 min | 115 | | | | **1.067** | **1** |
| 178ecf3, nearly | new | 3542442585 | 16 min | 272 | 940,895 | 35,373 | 36 s | 0.998 | 0 |

The load average was between 50 and 160. The third run's violation was seen by sampling the workers while it ran, and it was
stopped to make room for the fix: one large write could not be paused ([bugs-found.md](bugs-found.md)). The fix that was run
traps writes of over 1 MiB and the one that landed those of over 2; this load has none between.

**A seventh planted bug** saves a follower that read other bytes than were saved. No steady task can show that, so it has a
drill: workers that are cut off run a wild task and its reader, and are let back in while the reader runs again elsewhere.
That caught it in 8 s, on real processes. All seven were caught, in 3 to 395 s.

**The simulator** had no one-way partitions and no corrupt bytes between workers. With them added, 20,000 seeds had no
violation. **The fuzzer** seldom got a damaged zstd frame as far as the decoder, since most damage changes a length and is
refused before; now it forges frames in place. It found no panic, but one of its cases would not end, which was a second bug.

**A test that was wrong.** `a_recipe_is_tried_once_...` wanted exactly 20 attempts for 20 tasks, and failed once under load. The guess
was that the leader had recalled a waiting attempt just as it began. Load alone did not repeat it in 1,560 tasks. Stopping workers
for 250 ms at a time did: 20 of 852 tasks ran twice, with no worker lost. So the system was right, since nothing promises
one attempt. Ignoring aborted attempts would not have mended the test, because in one of the 20 both succeeded. With slots for all,
nothing waits, and 0 of 1,176 ran twice. The test now counts attempts exactly there, and trials and tasks with one slot.

## On separate machines

A killed process keeps its page cache, so nothing above shows that a sync is where it must be. These runs used 11 VMs:
three coordinators, the durable service, six workers in three racks, and one for the clients. They were set up by hand
from `regrow help`, by someone who had written neither the store nor the checker. The settings were the fault run's,
but with two slots a worker. Five clients recorded throughout, and a sixth was killed every 17 s.

A power cut kills a VM's programs and drops what they had not synced. Each run has 86 faults in an order drawn from its
seed, over eight minutes in the first and seven in the second. Most cuts fall during one of the other faults.

- **46 power cuts:** 10 of one coordinator, which twice came back with an empty disk; 8 of all three; 8 of the durable
  service; 4 times those two within a second; 6 of a worker or a rack; and 6 of all ten servers at once.
- 10 two-way and 10 one-way **partitions**, 6 spells of 5 to 25% **packet loss**, 10 **pauses**, and 4 **slow disks**.

Then every file is read, all ten servers lose power, the workers come back empty, and every file is read again.

| commit | seed | operations | jobs | rebuilds | worst exposure | peak memory | files read at the end | violations |
|---|---|---|---|---|---|---|---|---|
| 84ebd4d | 1 | 962,294 | 4,819 | 40,126 | 0.9999 | 0.89 | 4,850 in 39 s, and again in 54 s | 0 |
| c8f9900 | 2 | 601,448 | 2,947 | 20,900 | 0.9999 | 0.88 | 3,782 in 49 s, and again in 62 s | 0 |

No node panicked or ended by itself. The second reading tests checkpoints more than lineage, because the link catches up
during the first: it needed no rebuild in one run and 16 in the other. So the second run's last fault, a cut of all ten
servers under load, matters more. Reading after it took 2,161 rebuilds.

**Did the cuts bite?** Each start left an unsynced file beside the node's folder. In each run, 130 of 138 were empty
after the next cut. The other 8 were on the slowed disks: slowing one seems to flush it. On the first commit, `fsync` was then made
to do nothing, with `LD_PRELOAD`, for 8 s of load and one cut. On the coordinators that gave 3,205 violations of four promises.
On the durable service, saved files could not be read and jobs never ended, which **Recovers** reported after its 300 s.
No wrong byte was served. The store goes on asking for an object that is gone, and says which.

**What this does not show.** On these disks any sync also saves every create and rename, so a missing sync of a folder
would pass. A sync takes under a millisecond, so an answer sent just before its sync would rarely be caught. No block is
ever half written.

`regrow doctor` passed on every VM (Linux 6.18, AMD EPYC, 2 cores for a server). One TCP stream between two of them
carried 191, 274 and 303 MB/s for three pairs. That is through tunnels that use the VMs' own cores, so it varies, and
they are no place to measure speed.

## After the last fixes

The last fix, `5a56cbf`, put a checksum on the messages between coordinators. `4338979` is the store just before it.
Each long run had a VM of 8 cores, and 30 minutes of faults.

| commit | seed | faults | operations | rebuilds | recovery | peak memory | violations |
|---|---|---|---|---|---|---|---|
| 4338979 | 4094194521 | 525 | 2,800,706 | 140,877 | 64 s | 0.991 | 0 |
| 4338979 | 3542442585 | | | | | | **no verdict** |
| 5a56cbf, but for one status code | 195238848 | 541 | 3,091,702 | 188,154 | 64 s | 1.002 | 0 |
| 5a56cbf | 2076310366 | 541 | 2,679,101 | 141,290 | 53 s | 0.993 | 0 |
| 5a56cbf | 3542442585 | 537 | 2,948,877 | 153,441 | 55 s | 1.002 | 0 |

The second run's VM was lost before the run ended, with its record. It was either taken back or out of memory, and we
cannot tell which. So the last row is that seed again, with the VM's memory watched: it peaked at 3.9 GB of 32.
The bar for peak memory is 1.05.

**On 11 VMs,** `5a56cbf` had the fault run's own settings, with one and three slots in turn. Seed 51648 gave 49 faults in five
minutes: 25 power cuts, 14 partitions (7 one-way), 3 spells of packet loss, 2 slow disks and 5 pauses. Every file was then read, and
read again after a cut of all ten servers. Memory was not measured.

| run | operations | jobs | rebuilds | worst exposure | unsynced files dropped | violations |
|---|---|---|---|---|---|---|
| with a faulty script | 98,248 | 298 | 5,260 | 0.9999 | 48 of 51 | 0 |
| the same plan, with the script mended | 583,217 | 2,849 | 40,564 | 0.9998 | 79 of 83 | 0 |

**The first run passed and showed little.** The script that restarts a node asked `kill -0` whether it was still running, which
is also true of a killed process that is not yet reaped. So it made only 51 of 83 restarts, and the cluster had no leader
for over four of the five minutes. Its verdict was clean all the same; it was noticed because nothing answered after the last cut. The
second run made all 83, and read every file in 31 s and again in 45 s. No node panicked or ended by itself in either. The script's
change was checked by someone who had not written it.

**The fuzzers** ran for 5 minutes each on `4338979`, with no panic: 21,052,958 cases of wire frames, 10,486,978 of job files, 5,882 of
checkpoints, 39,873 of requests and 38,539 of reports. The new `members` fuzzer **panicked** that commit
([bugs-found.md](bugs-found.md)). On the fix it ran 100 cases, and `strangers` 74,000 calls, with no panic.

**The simulator** had no failure in 10,000 seeds on `4338979`, and the core has not changed since. **The planted bugs** were
run again on `5a56cbf`, and all seven were caught.

## Changed tests, checked by someone else

Every change since `d48df29` to a test that existed then was read by someone who wrote none of them, as were three changes
to new tests. Each had to be as strict as before.

| change | verdict |
|---|---|
| `a_holder_gets_past_a_paused_leader_...` got a new setup, after the first hung before any fault. | The first was never committed, so only this one could be judged. It does what its name says: the file is not durable, all workers restart, and the leader is paused. But it took the right bytes from the store itself. **Tightened:** it now works them out. |
| The worker tests' fake leader ignores `Report::Addresses`. | As strict. The report is new, no other is dropped, and `by_hand.rs` fails without it. |
| `test_tpch.py` runs at scale 0.3, not 0.1. | Stricter. Two empty answers agree, so at 0.1 Q18 showed nothing. All seven must have rows. |
| `refused` took a 500 with the right code from Complete and Copy. | **Looser.** botocore turns a 200 that ends in an error into a 500, but a true 500 passed too. **Tightened:** the status that was sent must be the expected one, or 200. |
| Counts of nodes went from 7 to 8. | As strict. They are still exact, and the eighth is asserted to be the gateway. |
| The `strangers` fuzzer no longer adds a checksum. | As strict. The codec adds it, and the run still fails if no message gets past the parser. |
| The port fuzzer damages some messages before their checksum. | Right, but that came on top of the old damage, so whole requests fell from a half to 28%. **Tightened:** half are whole again, and the rest have one of the greeting, the request or the stream damaged. |
| The codec's tests. | They are new, and flip every bit. No older one changed. |
| `by_hand.rs` waits for the durable service, not the worker. | Stricter. It then wants all five nodes. All else that changed is new arguments and new tests. |

**The worst was a test that had not changed.** The `wire` fuzzer made its frames by hand, with no checksum. Once data
frames had one, every case was refused before the parser, and the fuzzer went on passing. It now seals each frame after damaging
it, and a test fails if none parses. The garbage in the worker's `strangers_and_garbage_...` had gone the same way, and now
has a sealed frame too.

**A failure that did not come back.** `test_s3fs_treats_a_bucket_as_a_file_system` failed once under load, and its cause was not
recorded. `7a54eea`, which lets a refused writer finish sending, came minutes later and is only a guess at it. On `90f6c51` the
test passed 14 times of 14 on one core shared with six busy loops, and all 39 S3 tests passed twice on two cores with six.

## S3, Python, overwrites, tokens and TLS

These came after the check, and had only tests of their own. They had to meet the same faults, on the same paths as
the Rust clients, without taking load or faults from those.

**How Python joins the history.** A Python client could have written its own, but would then need the digest, large blobs and
the format a second time. Instead a Rust client draws and records each call, and a Python process makes it. The recorded
times enclose the real ones, so an order that exists is never missed. boto3 came for free that way, and `object_store` was not
used: it turns a 404 and a 412 into other errors, and retries a 409. The two clients are added to the five, and the gateway's faults are
drawn apart and run beside the rounds, so a seed deals the rounds that it did before.

**Overwrites with no answer** could each take effect at any time and be wiped out unseen, which would have the search try every
subset of them. The model forbids wiping one out unseen, since it may as well come last. A client also waits 2 s after
such a write, because a gateway that is down refuses at once. Both were built in from the start; the search was not tried without them.

| seed | faults for | | faults | operations | S3 | Python | Python jobs | overwrites | token probes | violations |
|---|---|---|---|---|---|---|---|---|---|---|
| 203 | 4 min | | 92 | 311,437 | 11,559 | 19,450 | 60 | 3,240 | 1,519 | 0 |
| 204 | 4 min | TLS | 91 | 145,640 | 13,132 | 22,869 | 135 | 3,875 | 1,520 | 0 |
| 205 | 5 min | | 121 | 322,117 | 19,131 | 30,971 | 216 | 4,723 | 2,099 | 0 |
| 1 | 2 min | 2 cores | 46 | 76,917 | 4,824 | 8,119 | 15 | 1,081 | 652 | 0 |

The three new planted bugs were each caught in a minute of faults: a short ranged GET 64 times, an ignored `If-Match` in 8
folders, and a revoked token 73 times.

**What it showed.** No violation. [s3.md](../docs/s3.md) said that after a 503 "a HEAD tells" whether a write was saved. Nothing
recalls a commit that is on its way, so the checker lets one land late, and the page now says so. And with three writers
overwriting one path without pause, 25% of Python's whole-file reads raised `TryAgain`, where the gateway would open the path again.

## The last check, on `4d70ba4`

**On 11 VMs it found a hang.** Seed 4161057689 drew the same 49 faults as before in another order, now with a gateway, an S3 client and
a Python client.

| operations | S3 | Python | jobs | rebuilds | worst exposure | unsynced files dropped | all read, and again | violations |
|---|---|---|---|---|---|---|---|---|
| 576,553 | 21,444 | 22,903 | 2,179 | 32,739 | 0.9999 | 79 of 83 | in 101 s, and 56 s | **2** |

The durable service was paused, and two seconds later all ten servers lost power and came back. Two Python reads that were waiting then had
no answer after two minutes, which breaks **RetryableErrors**. Twenty more calls took over 20 s, and one 185 s. Each of those ended just after some later fault on
a worker. The likely cause is that a client asks whether a silent worker is alive [on a second connection](client-silence.md), which a restarted
worker answers, while the first stays half open. A process that is only killed resets its connections. The checker sets no limit on a Rust client's call,
so earlier runs could not have reported it. No byte was wrong or lost, and no node panicked.

The VMs' network also left the clients cut off for a minute or two after the last partition that included them. So the last three faults had no load, and
much of the first reading's 101 s was that wait.

**The two long runs** had a VM of 8 cores each, and 30 minutes of faults. They recovered in 53 and 55 s, their peaks of memory were 0.997 and 0.994, and
no drill was inconclusive. Their calls were not sorted by length.

| run | seed | faults | operations | Rust | S3 | Python | Python jobs | overwrites | token probes | tasks audited | rebuilds | violations |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| plain | 1781508715 | 723 | 2,685,789 | 2,414,615 | 103,005 | 168,169 | 660 | 24,331 | 12,026 | 319,689 | 105,685 | 0 |
| TLS | 1675850572 | 727 | 3,158,129 | 2,854,502 | 119,027 | 184,600 | 836 | 27,941 | 12,352 | 377,491 | 149,130 | 0 |

**The planted bugs** did not build at first, since their copy of the source lacked `deploy/`. With that mended, seed 1762638240 caught nine in 3 to 386 s,
and **missed the follower that read other bytes.** The machine was busy. To learn why, that bug's drill was played twelve more times: it
caught it 6 times of 6 on quiet cores, and once of 6 beside 24 busy loops. There the wild task takes about as long as a worker's timeout, or longer, and the reader on
a worker that is cut off is aborted before it runs. The drill does not notice that it showed nothing.

**The simulator** had no failure in 10,000 seeds from 248040755. **The fuzzers** ran for 10 minutes each with no panic: 51,189,561 cases of wire frames,
30,030,519 of job files, 19,245 of checkpoints, 127,440 of requests, 156,190 of reports, 264 of `strangers` and 147 of `members`.

## Repeated on `0492b8c`

That commit mends a job's size limit, an authority's key and the choice of ports. Someone who had written neither the store nor the checker
made each run once, with a new seed. The two long ones had a VM of 8 cores each, and 30 minutes of faults.

| run | seed | faults | operations | Rust | S3 | Python | Python jobs | overwrites | token probes | tasks audited | rebuilds | violations |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| plain | 4176222026 | 716 | 3,132,733 | 2,829,153 | 114,750 | 188,830 | 860 | 27,919 | 12,863 | 385,398 | 140,581 | 0 |
| TLS | 138176370 | 705 | 3,286,674 | 2,968,426 | 126,154 | 192,094 | 920 | 29,387 | 12,911 | 398,538 | 155,812 | 0 |
| 11 VMs | 496023341 | 49 | 732,380 | 671,131 | 24,662 | 36,587 | 173 | 5,514 | 2,569 | 90,382 | 44,041 | 0 |

The long runs recovered in 54 and 60 s, their peaks of memory were 0.997 and 0.995, and no drill was inconclusive. On the 11 VMs the cuts dropped 79 of 83
unsynced files. Every file was read in 47 s, starting a minute and a half after the last fault, and again in 62 s after one more cut of all ten servers.

**That pass does not clear the hang above,** which this commit still has. This seed never paused the durable service while workers lost power, and no call took over 20 s.

**One upload stalled for 44 s** in the TLS run. No verdict showed it: it was found by sorting the calls by their length, and no other in the long runs took over 12 s.
It had 2,219 bytes, began while workers' ports were corrupting bytes, and succeeded 0.16 s after every worker was next restarted. The likely cause, not reproduced, is a flipped
bit in a length near its end. The worker then waits for bytes that never come, and the client waits up to 300 s for a worker that shows that it is alive.
TCP's keep-alive would not end that, since both ends are up. **It is not fixed.** It costs only time, but more than the two minutes that the checker now allows.

**The simulator** had no failure in 10,000 seeds from 415090000. **The fuzzers** ran for 90 s each from 2577130326, with no panic: 6,953,457 cases of wire frames,
4,157,788 of job files, 2,778 of checkpoints, 14,693 of requests, 21,162 of reports, 40 of `strangers` and 23 of `members`.

**The tests that were moved or merged** since `4d70ba4` were read too. Each has the assertions, deadlines and load that it had.

## Repeated on `05b57f9`, with the keep-alive

Someone who had written neither the store nor the checker made each run once, with that commit's own checker, so before the mending below. The first run on
11 VMs has the seed, the faults and the load that failed on `4d70ba4`. The other two seeds are new. There was no run with TLS.

| run | seed | faults | operations | Rust | S3 | Python | Python jobs | overwrites | token probes | tasks audited | rebuilds | violations |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 11 VMs | 4161057689 | 49 | 777,522 | 715,080 | 24,460 | 37,982 | 162 | 5,766 | 2,398 | 90,177 | 42,564 | 0 |
| 11 VMs | 3533797359 | 49 | 809,515 | 740,153 | 30,125 | 39,237 | 153 | 6,224 | 2,709 | 87,239 | 45,427 | 0 |
| 30 minutes on 8 cores | 3964206009 | 733 | 3,419,376 | 3,095,106 | 127,659 | 196,611 | 1,000 | 29,885 | 13,155 | 417,096 | 172,986 | 0 |

No node panicked. In each run on 11 VMs the cuts dropped 79 of 83 unsynced files, and the load lasted past the last fault. Every file was read in 45 and 42 s, and again
in 60 and 56 s after one more cut of all ten servers. The long run recovered in 62 s, its peak of memory was 0.997, and no drill was inconclusive.

That checker puts no limit on a Rust client's call, so every call was also sorted by its length:

| run | longest: Rust | S3 | Python | calls over 20 s |
|---|---|---|---|---|
| 11 VMs, 4161057689, on `4d70ba4` | **185 s** | 13.5 s | **120 s**, given up | **22** |
| 11 VMs, 4161057689 | 11.1 s | 15.3 s | 6.8 s | 0 |
| 11 VMs, 3533797359 | 7.8 s | 15.1 s | 6.8 s | 0 |
| 30 minutes | **30.7 s** | 12.5 s | 9.1 s | **1** |

**The hang is gone.** With the seed that failed, 60 calls from Rust and Python were waiting when the servers lost power behind the paused durable service, and the longest took 5.5 s.
The new seed happened to draw that pair of faults too. No call that was still open when its client ended had waited over 5.1 s. The S3 column shows less than the others,
since boto3 is set to give up after 12 s of silence.

**The stalled upload is not gone,** and needs no TLS. The call of 30.7 s wrote 5,585 bytes, began while workers' ports were corrupting bytes, and was answered within 0.01 s of a worker's
restart. The next longest, 17.2 s, was a small upload that began under the same fault and ended after its worker was cut off. Both fit the cause that was guessed above.

## Checks that could pass without checking

`93f907c` mends the checker after the miss and the hang on `4d70ba4`. Its store is that of `05b57f9`.

**The drill for lanes.** Our guess was that the worker's timeout aborted the follower before it ran. The traces showed that it ran for seconds, and was
aborted when its worker came back: the drill ended the cut as soon as the wild tasks were saved elsewhere, which on slow cores is before the follower ends. So the cut
now lasts until a follower has ended. That follower leads its rerun by only one worker timeout and can still lose, so the drill then reads the traces. It counts
only if the follower's worker came back after its input was saved from another worker, and before its own task was saved. Otherwise it plays again with readers half
as long, three times in all, and then counts in `drills_inconclusive`.

| with the bug planted | before | now |
|---|---|---|
| the drill beside 24 busy loops on 12 cores | caught 1 of 6 | 6 of 6: two at the first try, four at the second |
| `planted --seed 1762638240`, once each, on a busy machine | **missed 1 of 10** | missed 0 of 10. This bug took 9 s, and the others 3 to 357 s |

With no bug planted, the two-minute run of `./dev test` passed once on 2 cores, where the drill needed its second try.

**A Rust client's call** now has Python's limit of two minutes. The client gives it up, and a history that holds a later answer fails too. Judged again, the record
of the 11 VMs has three violations: the two reads, and the write of 185 s.

**Exit codes.** These now fail:
- `planted` with a filter that matches no bug, and `regrow-sim` with no threads or no seeds.
- `recovery`, if any of its runs audited no file.
- `pressure`, if a worker's peak is over 1.05 times its memory, or was not measured.
- `scale`, if a live worker was taken for dead.
- `soak`, if anything grows. Its test of 12 s ends before things can level off, so it passes `--allow-growth`, and checks what it did before.

**An independent review** of `93f907c` and `05b57f9`, by reading alone, found every check at least as strict as before: each try of the drill is judged in full, a call that is
given up is always a violation, and the soak's test asserts what it did. Two things still pass: a run whose drills were all inconclusive, and a call that hangs in a run's last two minutes,
which is nearly all of the run in `./dev test`. The keep-alive covers the hang, and no other caller's wait has that flaw, but in `05b57f9` only callers probe: an upload whose client
loses power keeps one of its worker's 32 places for uploads and relays, and its memory, for ten minutes.

## The mends to the fuzzers, reviewed

A second independent review of the mends to five tests found four stricter, and one eased in part: calls whose raw bytes are damaged had fallen from about
100 a port to 33. As it advised, the drill now makes three times as many calls. No call is damaged in two parts any more, and the wire
fuzzer now seldom sends a wrong checksum.
