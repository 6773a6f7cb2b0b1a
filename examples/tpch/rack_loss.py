"""Kills a rack of a local cluster at a moment when that hurts. The cluster needs `trace=True`."""

import json
import time
from collections import defaultdict

LOOK_EVERY_S = 0.02
FIRST_RUNS = ("trial", "first")


def attempts(cluster, since_s):
    """The workers' own record of each attempt that started since then and succeeded."""
    traces = cluster.dir.glob("nodes/worker-*/trace")
    # What follows the last newline is still being written.
    lines = [line for trace in traces for line in trace.read_text().split("\n")[:-1]]
    recent = (it for it in map(json.loads, lines) if it["start_us"] >= since_s * 1e6)
    return [attempt for attempt in recent if attempt["outcome"] == "succeeded"]


def rebuilds(cluster, since_s):
    """How many tasks were run again to regrow a lost file."""
    return sum(attempt["purpose"] == "rebuild" for attempt in attempts(cluster, since_s))


def kill_in_mid_run(cluster, job, parts, since_s):
    """Waits until a third of the tasks are saved and a shuffle is partly written, and then kills
    the rack that wrote most of it. Nobody has read those files yet, so they have no other copy.

    Returns the rack, and the share of the tasks that had been saved when it was dead.
    """
    racks = {node["name"]: node["rack"] for node in cluster.nodes()}
    while not (info := job.info()).has_ended:
        ran = {it["task"]: it for it in attempts(cluster, since_s) if it["purpose"] in FIRST_RUNS}
        writers = defaultdict(list)
        for task, attempt in ran.items():
            if len(attempt["output_sizes"]) > 1:
                writers[task.split(".")[0]].append(racks[attempt["worker"]])
        unfinished = [found for found in writers.values() if len(found) <= parts - 2]
        # A task that has run but is not saved yet would only be retried, and not rebuilt.
        if unfinished and len(ran) == info.tasks_saved >= info.tasks / 3:
            rack = max(unfinished[0], key=unfinished[0].count)
            cluster.kill(rack)
            return rack, job.info().tasks_saved / info.tasks
        time.sleep(LOOK_EVERY_S)
    raise RuntimeError("the job ended before there was a good moment to kill a rack")
