# The dashboard

## A client, not a part of the leader

The page has to be useful when the leader has just died, and has to show a scoped token only what is
its own. So it is a client that any coordinator hosts. It asks with the visitor's token, and has no
rules of its own about who sees what. It only turns away forged tokens itself, so that a stranger
cannot make it open connections.

The token goes in a header and not a cookie. Cookies ignore ports, so every other service on the
coordinator's host would have been sent it.

The HTTP port shares its thread with Raft, so the dashboard builds its answers on a thread of its own.
Histories are kept in the browser. Keeping them in the coordinators would have meant asking the leader
every few seconds for ever, for a page that nobody may open; long histories are Prometheus's job.

## What the leader could not say

A lineage counted a stage's files as durable or in memory. A file can be both, and the rest may be
lost or merely deleted, which is the difference that someone on call cares about. One more count in
each stage's tally (named or waited for, with no copy) tells them apart without visiting a file.

Nothing named the jobs nearest their budget either. Exact exposure takes a walk over tasks for each
file, so `Activity` uses the gate's bound over stages, skips any stage that is an ancestor of one already
walked, and stops after 50,000 stages. The bound can pass the budget where the exact figure does not, so
it is capped there, which rule 1 makes sound.

Whole HTTP requests, the median of 21, on a shared machine with a load of about 60 on 32 cores:

| | 1 job | 2,000 ended jobs of 10 stages |
|---|---|---|
| the overview's `Status` and `Activity` | 1.5 ms | 10.5 ms |
| the newest 50 jobs, with the newest id from `Activity` | 1.7 ms | 12.2 ms |
| a search of all jobs for failed ones, likewise | 1.1 ms | 23.9 ms |
| one job and its graph | 1.4 ms | 2.1 ms |

The list of jobs was paying for a whole `Activity` to learn one number, so that moved to `Status`.

## What the first pictures showed

- Lost files were listed by stage. After one rack was killed, the rebuild of a single chain filled the
  list with rows that gave the same reason. They are listed by job now.
- That picture also said "40 files lost" above "8 files lost under this leader". Both were true: the
  first counts the deleted ancestors that a rebuild needs. It now says "to regrow".
- Files in memory were dotted. That is the usual state, and 60 stages of dots drew the eye from the
  hatching of lost files. They are a pale fill now.

The graph's layout is about 80 lines of our own, since the page has no build step and loads nothing.
All long edges from one stage share a trunk, so an input that 60 stages read is one line and not 60.
