"""The baseline: the example's stages as plain processes over tmpfs files, with no store.

Each task is a fresh interpreter that imports queries.py and calls one function. It starts as soon
as its own inputs are written and a slot is free.
"""

import importlib.util
import subprocess
import sys
import time
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait
from dataclasses import dataclass
from pathlib import Path
from unittest import mock

STAND_IN = Path(__file__).resolve().parent / "stand_in"
EXAMPLE = STAND_IN.parents[2] / "examples" / "tpch"
ENVIRONMENT = {
    "PYTHONPATH": f"{STAND_IN}:{EXAMPLE}",
    "LC_ALL": "C",
    # Otherwise `import duckdb` starts a thread for each core, which a task of regrow's is spared.
    "SLURM_CPUS_ON_NODE": "1",
}
TASK_SECONDS_MAX = 600


@dataclass(eq=False)
class Task:
    code: str
    reads: set[str]
    writes: list[str]


def load(name, path):
    spec = importlib.util.spec_from_file_location(name, path)
    module = importlib.util.module_from_spec(spec)
    spec.loader.exec_module(module)
    return module


def add_tasks(stage, tables, folder, tasks):
    """Adds a stage's tasks after those that they read, and gives the files that each writes."""
    inputs, count = [], 1
    for mapping, source in stage.inputs:
        if isinstance(source, str):
            files = [[str(file)] for file in sorted((tables / Path(source).name).iterdir())]
        else:
            files = add_tasks(source, tables, folder, tasks)
        inputs.append((mapping, files))
        count = {"one-to-one": len(files), "shuffle": len(files[0])}.get(mapping, count)
    written = []
    for index in range(count):
        reads = [share(mapping, files, index) for mapping, files in inputs]
        writes = [f"{folder}/{len(tasks)}-{output}" for output in range(stage.outputs)]
        code = f"import queries; queries.{stage.function}(*{[*reads, writes]}, **{stage.params})"
        tasks.append(Task(code, {file for files in reads for file in files}, writes))
        written.append(writes)
    return written


def share(mapping, files, index):
    if mapping == "one-to-one":
        return files[index]
    if mapping == "shuffle":
        return [outputs[index] for outputs in files]
    return [file for outputs in files for file in outputs]


def run(tables, folder, parameters, partitions, slots):
    """Gives the seconds that all queries took, how many tasks they were, and each one's answer."""
    with mock.patch.dict(sys.modules, regrow=load("regrow", STAND_IN / "regrow.py")):
        queries = load("queries", EXAMPLE / "queries.py")
    tasks, answers = [], {}
    for name, values in parameters.items():
        last = queries.QUERIES[name](None, partitions, **values)
        [[answers[name]]] = add_tasks(last, tables, folder, tasks)
    start = time.perf_counter()
    run_tasks(tasks, slots)
    return time.perf_counter() - start, len(tasks), answers


def run_tasks(tasks, slots):
    def run_one(task):
        # On a busy machine Linux shares the cores by session, and each worker has its own.
        command = [sys.executable, "-c", task.code]
        subprocess.run(command, env=ENVIRONMENT, check=True, start_new_session=True)
        return task.writes

    unwritten = {file for task in tasks for file in task.writes}
    waiting, started = list(tasks), set()
    with ThreadPoolExecutor(slots) as pool:
        while waiting or started:
            for task in [task for task in waiting if task.reads.isdisjoint(unwritten)]:
                waiting.remove(task)
                started.add(pool.submit(run_one, task))
            ended, started = wait(started, TASK_SECONDS_MAX, FIRST_COMPLETED)
            if not ended:
                raise TimeoutError(f"no plain task has ended for {TASK_SECONDS_MAX} s")
            for future in ended:
                unwritten.difference_update(future.result())
