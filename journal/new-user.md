# Trying it as a new user

A fresh clone, a user id with no rights, an empty environment, 2 cores, and only the README. The system's packages
and Rust were in. The machine was busy with other builds, so no time here is a measurement.

## What was tried

- `./dev demo`, the first pipeline's commands, `pip install .`, and a pandas pipeline with a shuffle. Its inputs came
  through boto3, every worker was killed, and its result was read through `regrow://` and S3. All worked at once.
- About 90 mistakes, in the shell, in job files and in Python. Most already said what to do.
- SIGINT and SIGHUP to the process group, and SIGTERM to the process alone, at one to three moments each: `up`,
  `up --detach`, `down`, `put`, `get`, `run`, `submit --wait`, the programs behind `./dev demo` and
  `./dev bench pipelines|python|faults`, `./dev test`, `./dev pytest`, and a script in `local_cluster()`. After each,
  a script looked for processes, mounts, and files in `/dev/shm` and the temporary folder.
- The Python and end-to-end tests. None needed root or more cores.

## What was wrong

| what | now |
|---|---|
| **Deleting a running cluster's folder** left 13 processes and their memory. `down` said that there was no cluster. | `down` finds and stops them, and so does an `up` in the same place. |
| **Interrupting `run`** left its task running, with its slot, for up to an hour. | It cancels the job, and then dies of the signal, so that a script's loop ends too. |
| **Interrupting `down`** left the cluster running, once with 11 of its 13 processes. | It finishes. A second signal gives up. |
| `run` with `{in}` and no `--in` saved an empty file, and said nothing. | It warns. |
| A forgotten `{out}`, a `>` with no shell, a local or stored path in place of `{in}`, a missing script, module or `#!`, and a missing `--` gave only the symptom. | Each gets a line of advice. |
| After a second `up --dir`, the first cluster's files seemed to have vanished. | `up` says which cluster commands now use. |
| `--memory 900GiB` was taken in silence. | It warns. |
| The README did not say that a task's stdout is discarded, or what a task sees. Its job seemed ready to run, and was not. It had two sets of figures. | It says so, and has one. |

These were found by reading, and the trials above ran on the fixes:

- `down` with a mistyped `REGROW_CONFIG` stopped the *default* cluster.
- `up > log 2>&1` died of a hang-up and left its nodes. It took "stderr is no terminal" to mean `nohup`; now it asks
  whether the signal is ignored.
- SIGTERM to `./dev` alone left cargo or the tests running, and interrupted tests left their folders.
- `bench python` left its files in `/dev/shm` at SIGTERM, and `bench faults` its folder at any signal.

## The two commands, from nothing

Without root, on 2 cores. `./dev demo` in a fresh clone of `90f6c51` passed after 34 minutes, nearly all of it compiling, while other work
competed for those cores. After a pull of `ceee6cb`, `./dev test` passed in 34 minutes more: 513 Rust tests and 480 in Python.

## Choices

**Orphans are found by `down`; they do not end by themselves.** Nodes could watch their folder, but that adds a way for
every node to exit, for a mistake that only a local cluster sees, and a paused node would miss it. `down` takes a process
only if it leads its session, was started with a configuration in that folder, and writes to a log that has been deleted.

**Advice is added to a failure, and refuses nothing.** A command with no `{out}` can be right, since outputs have fixed
names, and `>` can be a program's argument. A wrong guess then costs one line.

**`submit --wait` leaves its job running,** as a job outlives its client by design. It now says so, and how to cancel.

## Left as it is

- SIGKILL to a foreground `up` leaves its nodes, as `--detach` would, and SIGKILL to `run` leaves its task.
- Python that dies of SIGTERM in the middle of `submit` leaves one small temporary folder. This happened once. A library
  should not take over its program's signals.
- An interrupted `put` holds a worker's memory for a few seconds more.
- `put` takes one file, not a folder, and `ls` takes a prefix, not a pattern. An empty listing says nothing.
- The advice is for `run` only. A job file's failed task shows its stderr.
