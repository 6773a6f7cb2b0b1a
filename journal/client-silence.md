# Telling a silent node from a busy one

**Problem.** A killed node resets its connections. A paused or cut-off one says nothing, and so do
three healthy ones: a leader holding a long poll, a relay queueing for durable storage, and a worker
making an upload durable. A client should leave the first kind within seconds and wait for the second
for minutes. These options were weighed on paper and then tested against scripted nodes
(`crates/client/tests/fakes`); only the chosen ones were timed.

**Coordinators.**
- *A short timeout for each try* breaks long polls, and abandons a leader that is merely loaded.
- *Short polls* make every waiting client a steady load on the leader.
- *HTTP/2 keep-alives* are on anyway. They find a paused process in 4 s, but never a leader that is
  cut off from its peers and still reachable by the client.
- **Chosen: ask the others.** Once a call is 0.5 s old, the client asks every coordinator whether it
  leads, and moves only when a different one says so. All of a process's calls share one such survey,
  at most twice a second. Every request is safe to
  retry, so following a false claim costs time and nothing else.

Hints have their own trap. If failure means "try the next in the list", then a follower that still
hints at a dead leader, and comes right after it, holds a client for ever. The rotation therefore has
its own cursor, which hints do not move.

**Workers.** A holder reads from memory, so 2 s without a byte is a failure. For a relay or an upload
no one deadline works: a long one lets a paused worker hold the client, and with a short one an upload
that needs longer starts over for ever and burns the scarce link each time. So after 2 s of silence the
client opens a second connection and asks for a file that does not exist. Any reply shows that the
worker is alive, and the wait goes on, for up to 5 minutes without progress. A paused worker is left
after about 4 s. That was not enough: a worker that lost power and came back answers too, so TCP's keep-alive is on as well
([bugs-found.md](bugs-found.md)).

**Blame does not last.** A reader reports the workers that failed it, and the obvious design keeps
that list for the whole read. But a worker keeps its name across a restart, and may be where the file is
rebuilt. Each failure is therefore reported once.

**What a real cluster showed** (4 workers, `SIGSTOP`, one to four runs each on a busy machine). Both of
these had passed the scripted tests, which assert no speeds.

| case | first version | now | what was wrong |
|---|---|---|---|
| `stat`, first address paused, another leads | 1.23 s | 0.67 s | The survey sat out its timeout for the paused one, with the leader's claim in hand. |
| the same, just after pausing the leader | 2.4 s | 1.9 s | The same. The rest is the election. |
| `cat` of 100 MB, durable, its holder paused | 7.0 s | 3.0 s | The relay that the leader had named could be that same worker. The reader now asks the leader again first. |

Of the last 3 s, 2 are the silence and 1 is the throttled link.
