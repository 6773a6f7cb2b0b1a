# Repeatable tasks

Figures are from a 32-core Intel VM (Linux 6.18) that other work kept at a load of 20 to 40, so
options were run in turn and only their differences mean much. "Early experiments" were made with a
throwaway launcher, on an 8-core AMD VM.

## The problem
Lineage is only as good as the rerun, and people bring programs that were not written to repeat. The
main job runs 600 tasks a second of 50 ms each, so every millisecond of launch is 2% of the cluster.

## Four ways to get the same bytes

| way | tried | result |
|---|---|---|
| trials alone | yes | Early experiments: missed 11 of 45 bad programs. On our corpus a trial refuses 39 of 54, and 2 fail; the other 13 would be trusted wrongly. |
| pinning, threads running freely | early experiments | Seven racing programs could still differ, and Java often hung. A pipe ran at native speed. |
| pinning, one thread at a time | **chosen** | 12 of those 13 repeat. The one left is a bare `RDRAND`. All 27 deterministic programs are accepted. |
| WebAssembly | not measured | Early experiments got as far as running C and an old Rust. Users would have to rebuild every program, and pandas, DuckDB and Java do not come that way. |

So safety rests on pinning, and a trial is a courtesy that costs one run. It changes everything at
once; only a refusal pays for up to seven more runs, to name the cause.

`./dev bench sandbox`, medians in ms:

| | native | namespaces only | pinned | slowdown |
|---|---|---|---|---|
| a small C program | 1.11 | 1.49 | 2.93 | +1.8 ms (the bar is 5) |
| copying 1 GiB | 327 | 322 | 330 | 1.01 (the bar is 1.1) |
| `cut \| sort \| uniq`, a million rows | 299 | 303 | 457 | 1.5 |
| pandas, the same rows | 523 | 527 | 788 | 1.5 |
| DuckDB, the same rows | 248 | 275 | 407 | 1.6 |

The native runs may use several cores. In early experiments the launch cost 7.7 ms more than native,
a pipeline 2.9 times as much, and pandas 3.6.

The same benchmark, run once at `cbbd775` on a 32-core AMD EPYC VM that ran nothing else:

| | native | namespaces only | pinned | slowdown |
|---|---|---|---|---|
| a small C program | 1.22 | 1.98 | 4.94 | +3.7 ms (the bar is 5) |
| copying 1 GiB | 263 | 250 | 256 | 0.97 (the bar is 1.1) |
| `cut \| sort \| uniq`, a million rows | 317 | 318 | 556 | 1.75 |
| pandas, the same rows | 613 | 615 | 1,244 | 2.03 |
| DuckDB, the same rows | 320 | 351 | 491 | 1.53 |

Both bars are met, but the launch costs twice what it did on the busy Intel machine; we have not found
out why. What pinning costs the main benchmark is in [baseline.md](baseline.md).

## No thread waits in the kernel
The early launcher let a thread block for real and read `/proc` to decide that it had. That guess was
wrong in 11 of 1,500 runs, and its repair was "evidence, not proof". Here the tracer serves futexes,
sleeps and polls itself, and borrows a descriptor to ask whether a read would wait. It costs more code,
but real time decides nothing, and a deadlock is known the moment that it happens.

Racing threads and racing pipes each gave one output in 1,000 runs, four at a time on two cores beside
two busy loops. So did a million rows through pandas, DuckDB, Polars and pyarrow with four threads each
(24 runs), a Java thread pool (36) and Go's collector (60), each printing its clock at the end.

Reads and writes are trapped only once a process has a pipe or `/dev/urandom`. The early launcher began
at the first fork, so any shell wrapper paid for every read.

## The cost of a launch
One thing was undone at a time; two rounds each. `true`, pinned, median ms:

| | alone | 24 at once | a trap, µs | `import pandas` |
|---|---|---|---|---|
| as built | 2.2, 2.5 | 3.3, 2.8 | 6.7 | 721, 812 |
| a new launcher and namespaces for each task | 6.1, 6.5 | 11.6, 12.3 | | |
| mounting the task's folders each time | 3.0, 2.9 | 6.4, 6.4 | | |
| tracer and task on any cores | 6.2, 7.1 | 8.9, 9.5 | 62 | 1,953, 2,022 |
| `CPUID` and `RDTSC` traps off in the tracer | 2.4, 2.5 | 4.8, 4.7 | 21 | 948, 923 |

- **A launcher is kept for each slot**, as process 1 of namespaces that its tasks use in turn. Process
  ids are reset between tasks, and the calls that could leave something behind are forbidden.
- **A slot reuses its folders**, so they stay mounted. This looks minor alone, and halves the cost when
  24 launch at once.
- **The tracer shares the task's core** while traps are frequent. That was the largest gain. It lets go
  after 3 ms and at each later tick, so that a task that is computing can be moved.
- **The tracer turns the two traps on for itself too.** Early experiments found that they tripled the cost
  of every other trap, and guessed at an exit to the hypervisor on each switch. With the setting equal on
  both sides the extra cost went away. The price is that the launcher may not use `Instant`.

A profile puts a fifth of what is left in installing the seccomp filter, and about as much in the C
library's `CPUID`s. A filter laid out as a search tree might save 0.2 ms; it was not tried.

## Keeping the runtime
The first idea was to lay old files over the host's. But then a file added by an upgrade turns a failed
lookup into a success, so failed lookups and listings would have to be recorded and hidden too. Instead a
rerun gets a folder with only what the first run saw; a file that was only looked at is a hole of the right
size. Every corpus program that can be rerun is rerun that way, and must end at the same clock reading.

## What went wrong
- **The trial's schedule was no different.** "Run the child first" sounded like the opposite of "run the
  parent first", but both run children oldest first: `echo a & echo b & wait`, `xargs -P` and a C race all
  passed. Newest first caught two. `xargs` also needed the parent to keep ahead of its children.
- **A yield came one trap late**, since a thread ran on to its next trap when its turn was over. Python's
  threads took the interpreter's lock straight back, and never interleaved under any schedule.
- **Java ran thirty times slower or worse** on a hot loop: over 20 s against 0.7. Its compiler is a thread,
  and got no turn. No corpus program was hot enough to show it. With `-Xbatch`, now set for every pinned
  task, it took 0.6 s.
- **Two guesses about causes were wrong, and the trial was right.** `mktemp`'s names and the order of
  Polars' groups come from the clock and addresses, not from the system's random numbers.
- **Polars spills to `/var/tmp`**, which was missing. Only its standard error showed it.

## Spin-waits
A time limit on running without a system call would also kill honest computing. Instead the tracer steps
a silent thread, and ends it only if its registers and all its writable memory come back to the same
state, which proves that it cannot get out. Registers alone would not do: a loop can count in memory, and
a test does. A spin-wait that counts its laps is left to the time limit.
