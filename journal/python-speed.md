# The speed of Python stages

Figures are from a 32-core Intel VM that other work kept at a load of 20 to 130, so the two sides always ran in turn,
and CPU seconds are given beside wall time. Python 3.11, DuckDB 2.0.

## The problem
Pinned DuckDB took 1.4 to 1.5 times as long as native ([launch-cost.md](launch-cost.md)), before any cost of the store,
and the bar for whole TPC-H queries is 1.5. Their tasks are short: about 220 ms, of which `import duckdb` is 90.

## What `./dev bench python` counts
It runs [examples/tpch](../examples/tpch/README.md) at scale factor 1: seven queries, 159 tasks, 24 recipes.

| | regrow | plain |
|---|---|---|
| code | `queries.py` | the same file, with a stand-in for the package that imports nothing |
| a task | pinned, on one of 8 workers with one slot | a fresh process of the same interpreter, 8 at once, each as soon as its inputs exist |
| files | the workers' memory, fetched over TCP | one tmpfs |
| time | from before the functions are pickled until the last answer is saved | from the first start to the last exit |

Generating and uploading the tables is on neither side. Each round draws new parameters, the sides take turns to go
first, and both sides' answers are compared with the standard's query text in one DuckDB process.

- `tpch_slowdown` is the median of five rounds **on a cluster that has run these recipes before**.
- `tpch_cold_slowdown` is the round before those, with 24 trials and the upload of the runtime.
- `tpch_rack_loss_slowdown` is a round in which two of the eight workers die, and are not replaced. The benchmark fails
  unless tasks were still to be saved then, and the workers' traces show rebuilds.
- `read_share` opens a 256 MiB Arrow file anew, sums every column and closes it. `read_share_4mib` does so for 32 small ones.

**The baseline was twice unfair, both times in our favour.** `import duckdb` starts a thread for each core, which a task
that sees one core is spared; plain tasks are now told that they have one too. And the first full run gave a slowdown of
0.74, with 1.13 times the CPU. Linux shares a busy machine by session, and each worker has its own, while the plain tasks
had one between them. Now each has its own. Two differences remain: a recipe starts Python without `site` and holds the
collector back during imports (about 3 and 5 ms), and DuckDB's four helper threads may use other cores only on the plain side.

## Where the time went
The tasks' own CPU time was about that of native. What was extra was the launcher's, so we counted the stops of one
task that shuffles a part of `lineitem`:

| `getcpu` | `stat` and its kin | `openat` | the clock | all |
|---|---|---|---|---|
| **1,491** | 1,022 | 210 | 52 | about 3,100 |

We had expected imports, the clock or threads. But half of the stops were DuckDB asking which core it is on. Natively
that is no system call: the C library reads it from memory that `rseq` has the kernel keep up to date, and our filter
refused `rseq`. Failing `getcpu` in the filter would be free, but not every caller survives that. So **the tracer now answers
`rseq`**: it writes core 0 once, and does not tell the kernel. That is all true of a pinned task, whose threads change
turns only at calls. It costs one stop for each thread. The task now makes about 1,650, and the launchers' CPU for a round went
from 7.3 and 6.9 s to 6.3 and 5.7. That is less than half, since these stops were the cheapest.

**Every worker uploaded DuckDB's library.** The leader refuses a path that exists, but eight workers end their first
tasks together, and all sent the same 69 MB over one link of 100 MB/s. Now the first to ask for a large runtime file has a head
start (`leader/clients/head_starts.rs`), and the others ask again until it is there. If the sender dies they lose 2 s, and 1 s
for each 20 MB, once. The first task after the trials started at 7.5 and 6.7 s before, and at 3.1 and 4.5 after; the
cold run went from 17.0 and 15.1 s to 11.2 and 12.8.

That gain did not show at first (17.7 and 14.2 s before, 16.7 and 15.0 after), when each query was a job of its own.
The leader does not start more jobs in the gaps that trials leave, for [good reason](bugs-found.md), so few workers
uploaded at once, and a third of the slots stood empty while trials ran one after another. The example now submits
one job, whose trials run side by side.

## The result
One run, at a load of 100:

| | regrow, s | plain, s | slowdown | CPU, s | plain CPU, s |
|---|---|---|---|---|---|
| cold | 11.1 | 5.4 | 2.06 | 58 | 33 |
| five rounds | 6.3 to 7.4 | 5.1 to 6.0 | 1.17 to 1.27, median **1.20** | 40 to 46 | 33 to 37 |
| a rack lost at 34%, 12 tasks rebuilt | 8.0 | 5.4 | 1.48 | | 34 |

No answer was wrong. `read_share` was 1.9: a worker's files are in huge pages and the plain tmpfs's are not, and the
digests are checked on several cores. **For files of 4 MiB it was 0.59.** Each open asks the leader and then the worker,
and every byte is hashed before it is summed.

Three later runs of `05b57f9`, on 8 cores of their own, gave slowdowns of 1.27, 1.25 and 1.22; cold, 1.94 to 1.98; with a rack lost,
1.49, 1.95 and 1.81; and a `read_share` of 1.6 to 2.5 (0.53 to 0.62 for 4 MiB). So the busy machine had flattered us a little.

## What is left, and why

| idea | measured | why not |
|---|---|---|
| two runs for a trial, not three | 24 of a cold round's 207 runs | The third is what shows that the same pins give the same bytes. |
| leaving by `os._exit` | 22 ms of a task's 190 | A file that the function left open would lose its last bytes. |
| fewer stops in imports | Polars, pyarrow and pandas each make about 4,400, of which 2,200 to 3,300 are `stat`; one task of each took 1.5, 1.26 and 1.17 times the CPU of native | A stop is 10 µs in a loop and about 20 among real work. Each notes a file that a rerun needs, or hides an inode number. |
| starting from a process that has done its imports | they are 40% of a task | A recipe would be a memory image and no longer a command, and start-up has already used the seed. |
