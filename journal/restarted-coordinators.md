# A coordinator that comes back with an old or empty disk (rule 9)

## The problem
Raft assumes that a disk never forgets. Say an entry is on A and B, B's disk is replaced by last
week's copy, and A is cut off. B and C elect a leader without the entry, and a saved file is gone.
`an_operator_can_force_a_start_at_the_price_of_what_was_forgotten` shows exactly that, by switching
the rule off. B has also forgotten its votes, so it can help to elect two leaders in one term, or
lead twice in one term and issue the same ids again. An old disk looks like a good one, so every
start is treated as suspect.

## What we do
A coordinator that starts does not run Raft at all. It asks the others for a **floor**: a term and a
log entry that are no less than anything it may have promised. There are two ways to get one.

1. **A leader commits a new, blank entry for it.** It is not running Raft, so the majority that
   commits the entry excludes it. That entry is the floor.
2. **Every other voter answers.** The floor is the highest term and the newest entry among them all.
   A committed entry is on a majority of disks and only a minority are bad, so the newest log has it.

It then saves a vote for nobody in the floor's term, which shuts out older leaders and any second vote
in that term, and starts Raft with elections off. It has caught up when its log reaches the floor.
Until then it does not stand. After way 1 it does not vote either. After way 2 it votes only for a
candidate whose log reaches the floor, because in a cold start there is nobody to catch up from until
someone is elected.

## What we considered, and why not
None of these was built. They failed on paper.
- **Gating only the votes.** Acknowledging entries is as dangerous: B may have forgotten a vote in
  term 5, and would then help the deposed leader of term 4 to commit.
- **Confirming the leader with a round of heartbeats**, which was the first plan. With five voters it
  has a hole. B votes for X, X pauses, and B is rolled back. A, D and E confirm A. X wakes and gets
  D's vote, which with B's old one makes three, while B helps A to commit entries that X lacks. A new
  *entry* closes the hole: D now has something that X's candidacy does not, and refuses it.
- **A new id for each new disk**, as openraft's notes and our research advise. It cannot see an old
  disk, which has the old id, and it needs a change of membership for every empty one. A
  coordinator's id is instead the hash of its address, which it knows with no disk at all.

The leader remembers how far B had acknowledged. openraft's `allow_log_reversion` lets it go back.
Until it does it may count B for an entry that B has lost, which is safe: the floor is past that entry.

## What it costs
- With three coordinators, if one is dead and another restarts, the cluster waits, though plain Raft
  would go on. So does a cold start with one missing. `regrow status` says for whom.
- `regrow members force-start` takes those that answer for all. The first version forced only the
  coordinator that was asked, which is useless in the commonest case: the other survivor went on
  waiting, and nobody could be elected. It now forces every voter that answers. If a majority is gone
  for good, start empty coordinators at their addresses and force that.
- A majority of empty disks is seen, and waits for an operator. A majority of *old* disks cannot be
  seen, and neither can the old disk of a lone coordinator. Those are outside the promise.
- Time: little. Restarting all three took 0.6 s to the next commit.

## Creating a cluster
Empty disks never make a cluster by themselves, or losing them all would silently give a new, empty
one. `Create` goes ahead only if every coordinator named answers and has no log. Each is first given
the cluster's id, which every Raft message carries, so a disk from another cluster is kept out too.

## Do the tests see it?
With the limit on early votes removed, `a_coordinator_that_has_only_heard_of_an_entry_votes_for_nobody_who_lacks_it`
loses the entry. With the confirmation of reads removed, both tests of a deposed leader fail. With
the vote for nobody removed, at first **no test failed**: other messages usually bring the term first,
and the window is too narrow to hit with real processes. The two tests in `admission/tests.rs` hold it
open, with peers that answer surveys but run no Raft, and both fail without that vote.

The first proxy for cutting a coordinator off found out who was calling by searching `/proc/net/tcp`.
On two cores, with 15,000 sockets on the machine, 5 of 12 runs failed. In two the entry crossed the
cut, and in the others a link that was not cut stalled. We put both down to that search, which is
slow and not atomic. Each test process now calls from a loopback address of its own, and with the
same tests, limits and load, 12 of 12 runs passed.
