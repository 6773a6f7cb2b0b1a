# Storing a Python function

A recipe is its bytes. If one function gives other bytes in each run, each run pays for a trial and adds a
recipe for good. If two functions give the same bytes, a job gets a wrong answer. And what users decorate is
seldom alone: it has helpers, globals, closures, classes and modules beside it.

## Source or pickle

Six programs of `python/tests/test_stored_code.py` were stored in each way: four times in one folder, and
once in another. Then the result was loaded by a fresh interpreter elsewhere, and called. Python 3.11.2,
cloudpickle 3.1.3.

| the function uses | its source (`inspect.getsource`) | cloudpickle | cloudpickle's distinct bytes in 4 runs |
|---|---|---|---|
| helpers, and a global set | `NameError` | works | **4** |
| closures | `NameError` | works | 1 |
| dataclasses and enums, and pickles one itself | `NameError` | **fails**: the class is not in `__main__` | **4** |
| decorators, a cache, a lock | `NameError` | **fails**: cannot pickle a lock | |
| numpy and pyarrow | `NameError` | works | 1 |
| modules beside the script | `ModuleNotFoundError` | **fails**: `ModuleNotFoundError` | 1 |

- **Source** is stable and readable, but a function's text is not enough for any of them, and a program read
  from standard input has none (`OSError: could not get source code`). The whole script's text would be
  enough. That was not tried: importing the README's 15 lines in a task would start a cluster there.
- **cloudpickle** gets values right. But sets come out in hash order, each class gets a random id, and code
  holds its file's name, so none of the five that it could store was the same in the other folder. It also
  leaves a user's modules behind, and has to be imported by every task.

## Both

- Functions of the script, or of the recipe's own module, are pickled one by one, with the globals that they
  name. That takes the pickler written in Python, since the one in C gives no hook for sets. Sets are sorted,
  equal strings are made one object, and code is marshalled in version 2, which has no flags that depend on
  reference counts.
- Their text goes into one file, and their code is renumbered to point there. So a task's traceback has source
  lines, and where the function was written is no part of the recipe. The client knows, and puts the real
  names and lines back.
- Other modules of the user's are stored as source and `.pyc`, found by the import instructions in bytecode,
  and imported as usual. Their state at the client was at first lost, as with `multiprocessing`'s spawn, but for
  a `config.DAY` that the function itself read. That gave [wrong answers](bugs-found.md), so their data is now set again.
- Classes are still cloudpickle's work, less the id. It is stored with the recipe only when there is one.

All six work this way, and each gave one set of bytes in all five runs. The tests of stored code and of jobs
passed on Python 3.11.2, 3.12.1 and 3.13.0. The price is that a worker needs the client's minor version.

What I got wrong on the way, each found by a test:

- `from random import random` is a method of the client's generator, so its state was pickled. The recipe
  passed its trial, and would have been new in each run, with every task drawing the same numbers. A method
  that a module exports is now stored by name, and that recipe is refused.
- The Python pickler does not call an overridden `save_global` for functions, so a module that was only
  reached through `from beside import double` was not stored. The first test of modules hid that, since it also
  imported a class.
- An enum that only a dataclass's default named was not in the task's `__main__`, so the task could not pickle
  an instance. A script's classes are now put there as they are made.

## What a task pays to start

CPU time of the interpreter alone, as the median of 30 alternating runs on a heavily loaded machine:

| | ms |
|---|---|
| nothing, without `site` (`-S`) | 11.5 |
| nothing, in a virtual environment | 15.2 |
| **`-S`, `pathlib` and `_pickle`: what a task imports** | 31.7 |
| `site`, `pathlib` and `cloudpickle` | 64.9 |
| `site` and the `regrow` package | 152.5 |

So a task gets one small precompiled module, and a stand-in for `regrow` that lets a stored module declare
recipes. Most of what is left is for `pathlib`, which the interface promises.

## `fork`

A child has none of the runtime's threads, and shares its parent's sockets. It leaks the runtime and the client
that it inherits, since dropping them would touch both, and makes its own. The locks around those two are only
taken with the GIL, which `os.fork` holds, so no child finds them taken.

`rand` does not reseed a thread's generator after a fork, so siblings would draw the same request tokens. Left
like that, the first pool of the test lost a write that had been acknowledged: the leader took it for a retry of a
sibling's. At first each Python call reseeded the generator. Now the client takes its tokens from the kernel, which
no caller can forget.

With four threads in calls all the while, 3,000 writes
and reads by the children of 750 forked pools all returned, with the right bytes. The test does 100.
