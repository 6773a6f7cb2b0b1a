# Scoped tokens

There was one token, and it could do anything. Tokens were to be limited to buckets and rights, and revocable,
at no cost to the cluster's own traffic. The leader knows paths, so it can check requests. The difficulty is
that bytes never pass through it, and a worker knows neither paths nor tokens.

## How a worker knows what to serve

Three ways were weighed. Only the last was built.

1. **A pass with an expiry**, signed by the leader and given out with a file's location. This was the first
   plan. It makes a revocation's bound, and whether reads work at all, depend on two machines' clocks (rule 8).
2. **A pass with no expiry, and a list of revoked tokens at each worker.** A worker that misses the update must
   stop serving, which is a lease again. And neither kind of pass is enough for uploads: a pass can be shown
   twice, or to two workers, and the second upload would rewrite the object of a file that is already saved.
3. **The worker asks the leader**, and goes by a read's answer for 5 s on its own stopwatch, counted from before
   it asked. No message of the data protocol changed, nor did the client's read and write paths. A ticket is
   spent in the log, so it takes one transfer.

The price is paid by scoped tokens alone: one more call to the leader for each file read, two more commits for
each upload, and no reads while there is no leader.

Medians of 500 files of 4 KiB from Python, the two tokens taking turns, with three coordinators on a machine that
was heavily overloaded, so only the differences mean much:

| | cluster's token | scoped token |
|---|---|---|
| put | 15.6 ms | 21.0 ms |
| first read | 1.5 ms | 2.7 ms |
| read again within 5 s | 1.2 ms | 1.3 ms |

## What the leader used to take on trust

Each of these was harmless with one token. They were found by reading every request as a thief would.

| trusted | what a holder could have done | now |
|---|---|---|
| The checkpoint in a commit | Saved a file that does not exist, or claimed another's upload. | The worker reports what it stored, and only that can be committed. |
| The checkpoint in a read | Had a relay read any range of durable storage. | It must be the file's own. |
| The client's check of a program's hash | Put other bytes under a hash, and failed every job that needs it, for good. | The worker hashes them. |
| A hash in a recipe's bundle | Run `cp /program/x {out}` on another's program. | It must have uploaded those bytes once. |
| One table of recipe names | Changed what the operator's job runs on the operator's inputs. | Each token has its own. Ownership by first use was rejected: it lets a holder squat on a name. |
| One table of remembered answers | Replayed another's retry token. | The key is a hash of that and the token's id. |
| A prefix | `/own` also starts `/own-2/`. | A prefix must end its bucket, or a listing is narrowed to readable ones. |
| A listing's cursor | Filtering a page afterwards would leave a forbidden path in `next`. | Each readable bucket is listed on its own. |
| A failed rebuild's standard error | It was given to every job that waited for the file, whoever owned it. | Only to the same owner's, or the cluster's. |

## Smaller choices

- **`run` does not imply `write`.** So "a job can do nothing that its owner cannot" has no exception.
- **Revoking cancels jobs**, since a token is mostly revoked because it leaked. Expiry does not, since it is planned.
- **Ids are random, not counted.** A cluster that is created again with the same token would count the same ids,
  and old tokens would gain the new ones' rights.
- **A scoped token may ask any coordinator who leads.** Administration was to be closed to it entirely, but that
  question is how a client gets past a paused leader.
- **A refusal by one address is not final.** A stranger that had taken a dead coordinator's port failed calls
  outright. Now a majority of the addresses must refuse. Requiring all would make a wrong token wait a minute
  whenever one coordinator is down.
