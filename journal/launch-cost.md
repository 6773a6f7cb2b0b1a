# What pinning costs each task

Figures are from an 8-core AMD VM (Linux 7.3) that ran nothing else. Its speed drifts by 20% within minutes, so old
and new were always run in turn. *Before* is the sandbox at `23d460f`.

## The problem
Launchers and tracers took 7% of the machine in the main job ([main-job-speed.md](main-job-speed.md)), and two
memory copies need no tracer. The goal was a pinned task within 1 ms of CPU of a plain spawn. **It was missed:** the
difference went from 3.6 ms to 1.5 ms alone, and is over 2 ms in the main job, where caches are cold.

A profile of the whole machine under `./dev bench pipelines` gave, for each task of 78 ms:

| | ms |
|---|---|
| 93 stops, of which 55 are `CPUID` and 8 `RDTSC` | about 2.5 |
| compiling the seccomp filter, which also interrupts every core | 0.5 |
| copying the launcher with `fork`, its page faults, and tearing the copy down | 0.7 |
| listing `/proc` and reading it, for the limits | 0.3 |
| looking up paths | 0.3 |

We had also suspected the program itself: hidden CPU features, no huge pages, speculation mitigations. Its time in user
mode was within 3% of the run with no store, which is the noise. Namespaces and mounts were already kept from task to task.

## What was done
CPU of the whole machine, in ms for each task, while eight loops start the benchmark's operator on 100 rows. Three rounds:

| | plain spawn | no pins | pinned |
|---|---|---|---|
| before | 1.51 to 1.59 | 1.79 to 1.93 | 4.96 to 5.06 |
| with the spawner | 1.51 to 1.56 | 1.62 to 1.71 | 3.70 to 3.96 |
| and the loader's stubs | 1.41 to 1.59 | 1.56 to 1.75 | 2.89 to 3.29 |

**A thread wears the filter** (`spawner.rs`). Filters are per thread and are inherited for nothing, so the launcher keeps
one thread that has the tasks' filter, and that starts each in the launcher's own memory, as `vfork` does. The few calls
that only it may make carry a random pass. A template *process* would have needed no pass, but tasks could have killed
it; a thread of process 1 is as safe as process 1. Tasks with no pins gain too, so the rivals do.

**The loader's `CPUID`s are answered by stubs** (`loader.rs`). `CPUID` is two bytes and a jump is five, so replacing it
would overwrite its neighbours, which may be targets of other jumps. But 34 of the loader's 38 follow a five-byte load of
a constant leaf. That load is replaced instead, and the `CPUID` stays for whoever else reaches it. No decoder is needed,
and the stubs fit in the spare end of the loader's last page. It depends only on the loader's bytes, so a warm launcher
and a cold one agree.

**The clock is leased** (`lease.rs`). We expected Python's traps to be imports. Of pandas' 13,200, 8,900 were
`clock_gettime`, and 1,900 of DuckDB's 3,100. A vDSO of our own would have changed what every program sees and cost every
`exec`. Instead the same trick is used, once a process has read the clock 32 times, and a test holds its readings equal
to those of traps, with threads, alarms and children. Pandas went from 544 to 569 ms to 438 to 452, against 330 natively.
Go, Java, DuckDB and Polars, each with several threads and printing the clock, gave one output in 24 runs, 16 of them
paused and resumed about once a millisecond.

**Less bookkeeping.** Folders that cannot change are looked up once, limits are first checked after 20 ms, and the
launcher's `/proc` holds only processes. This cut the launcher's `stat` calls from 66 to 42 a task and its reads from 34
to 7. We could not measure it in the loop above (2.42 to 2.51 ms against 2.44 to 3.03); pandas gained about 4%.

## The result
`./dev bench sandbox`, three runs of each:

| | before | after |
|---|---|---|
| a small C program, ms over native | 2.51, 2.42, 2.36 | 0.74, 0.67, 0.70 |
| copying 1 GiB, slowdown | 1.04, 1.04, 1.04 | 1.02, 1.01, 1.06 |
| `cut \| sort \| uniq` | 1.65, 1.63, 1.62 | 1.74, 1.61, 1.66 |
| pandas | 1.81, 1.77, 1.68 | 1.31, 1.18, 1.37 |
| DuckDB | 1.59, 1.60, 1.62 | 1.36, 1.45, 1.51 |

Pipes gained nothing: their traps are reads and writes. With tasks of 28 ms in the loop, pinning cost 2.7 to 4.3 ms
before (median 3.6, of seven) and 0.5 to 2.4 after (1.5).

`./dev bench pipelines --only regrow --jobs 12`, on one commit with only the sandbox exchanged:

| seed | `share` before | after | launchers, % of the machine, before | after |
|---|---|---|---|---|
| 1 | 0.822 | 0.839 | 7.7 | 3.7 |
| 2 | 0.826 | 0.811 | 7.6 | 3.7 |
| 3 | 0.788 | 0.868 | 7.7 | 3.6 |
| 4 | 0.790 | 0.829 | 7.8 | 4.0 |

The mean share rose by 0.03, which is what the CPU saved predicts and also about the noise of one run; seed 2 lost.

## What went wrong
- **The spawner's pipes starved tasks.** A user's pipes share one allowance, and a pinned task whose pipe comes out
  small is ended. We had added two to every launcher, and for some minutes tests on a busy machine failed with
  "short of pipe buffers"; probably a large cluster had used it up. They now hold one page and not sixteen.
- **The clock's stub first went above the code that it serves**, where a static program's heap grows. Found by reading.
- **The loader's busiest site but one got no stub**, since the jump before it ends in a byte that we took for a prefix.
  We saw it only when counting stops for this entry. Mending it saved 7 stops, and 0.15 to 0.25 ms in each of four rounds
  of the loop, which leaves 1.1 to 1.2 ms there. All other figures here are from before that.
- **A runtime folder spelt with a last `/` was not kept**, since paths were compared by their bytes, so its rerun failed.
  Our client never sends such a path; the launcher now tidies it too.

## What is left, and why
A task of the main job still makes about 58 stops: 21 `CPUID`s in `libgcc`, Rust's library and the loader, 8 `RDTSC`s,
15 calls to start, and 1 to 8 for each file. The profile is flat now. None of these was built:

| idea | measured | likely gain | why not |
|---|---|---|---|
| seccomp notification for calls that never wait | 6.4 µs a call, against 11.9 by `ptrace` | 0.15 ms; 25 ms for pandas | A second way to stop, which old kernels lack and which must repeat the first exactly. |
| a blocking `waitpid`, and fewer register copies | 9.9 µs against 11.9 | 0.1 ms | Signal handlers would interrupt every other call of the launcher. |
| an x86 interpreter that runs ahead to the next `CPUID` | a trap is 24 µs, of which 8 is paid natively too | 0.2 ms | Hundreds of lines in which a slip changes a program's result. |
| starting from a process past its start-up | | about 0.7 ms | Start-up has already used the arguments' addresses and the seed. |

**One cost is out of our reach.** Whenever another process takes a pinned task's core, the kernel turns the two traps
off and on again, and a hypervisor makes that 40 µs on this AMD and 12 on an Intel. It happened about 30 times a task
in the first profile, which is as much as all the remaining stops cost. Only fewer wake-ups in workers and coordinators lower it.

**Slots are still empty between tasks**, for 2.1 ms in mid-run: 1.2 in handing over to the launcher and back and
exchanging files, 0.5 waiting for a fetch, and 0.45 with nothing sent. Other work fills nearly all of it, since the
cores were 0.5% idle, so we left it.
