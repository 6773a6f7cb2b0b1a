"""Runs a workload on a Ray cluster with one node for each rack, and kills one at half time.

It is the first process of its own user, mount, network and PID namespaces. So Ray sees only
loopback, and all of Ray ends when this does. It prints "started" when the clock starts, then a
line of JSON with each job's time, and exits when its standard input ends.
"""

import contextlib
import fcntl
import functools
import json
import mmap
import os
import pickle
import socket
import struct
import subprocess
import sys
import time

os.environ.update(
    RAY_USAGE_STATS_ENABLED="0",
    # Despite its name, this is what makes every node take 127.0.0.1 for its address.
    RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER="0",
)

import ray
import psutil  # Ray brings it.
from ray.cluster_utils import Cluster
from ray.util.scheduling_strategies import NodeAffinitySchedulingStrategy

# Ray may hold this many tasks for each slot, so that one is copied in or out while another runs.
TASKS_PER_SLOT = 2
# Ray has no priorities: given every job at once, it would run them side by side and spill. A job
# stays on one rack, so its shuffles cross no network, and a second one fills the gaps.
JOBS_PER_RACK = 2
POLL_PERIOD_S = 0.05
OBJECT_STORE_BYTES_MIN = 80 << 20

SYSTEM_CONFIG = {
    "lineage_pinning_enabled": True,
    # A dead node is noticed in 0.3 s, not in 15 or more. A slow one still has 10 s to answer.
    "health_check_initial_delay_ms": 0,
    "health_check_period_ms": 100,
    "health_check_failure_threshold": 3,
    "object_manager_pull_timeout_ms": 1000,
    # Nothing is spent on watching.
    "task_events_report_interval_ms": 0,
    "enable_metrics_collection": False,
    "enable_timeline": False,
    "event_stats": False,
    "memory_monitor_refresh_ms": 0,
    # Workers stay warm, memory is freed promptly, and nothing spills before it must.
    "kill_idle_workers_interval_ms": 0,
    "free_objects_period_milliseconds": 10,
    "object_spilling_threshold": 0.95,
}


@ray.remote(max_retries=-1)
def run_task(command, outputs, *inputs):
    """Gives its outputs' bytes, or True if the operator wrote to durable storage.

    The operator needs files and Ray's objects are not files, so each is copied once on its way in,
    and once on its way out.
    """
    memory, slots_path = os.environ["RIVAL_MEMORY"], os.environ["RIVAL_SLOTS"]
    folder = f"{memory}/worker-{os.getpid()}"
    if os.getcwd() != folder:
        os.makedirs(folder, exist_ok=True)
        os.chdir(folder)
    staged = {f"in-{at}": data for at, data in enumerate(inputs) if data is not True}
    for name, data in staged.items():
        with open(name, "wb") as file:
            file.write(data)
    with open(slots_path, "r+b", buffering=0) as slots:
        slot = slots.read(1)
        _, status = os.waitpid(os.posix_spawn(command[0], command, {}), 0)
        slots.write(slot)
    if status != 0:
        raise RuntimeError(f"{command} ended with status {status}")
    for name in staged:
        os.unlink(name)
    with open(f"{memory}/progress", "ab", buffering=0) as progress:
        progress.write(b".")
    results = [take(name) for name in outputs] or [True]
    return results if len(results) > 1 else results[0]


def take(name):
    """A file's bytes in a form that Ray copies straight into its store, with no pickling."""
    with open(name, "rb") as file:
        os.unlink(name)
        if os.fstat(file.fileno()).st_size == 0:
            return b""
        flags = mmap.MAP_SHARED | mmap.MAP_POPULATE
        return pickle.PickleBuffer(mmap.mmap(file.fileno(), 0, flags, mmap.PROT_READ))


def prepare_namespaces(memory):
    set_interface_flags, up = 0x8914, 1
    fcntl.ioctl(socket.socket(), set_interface_flags, struct.pack("16sH22x", b"lo", up))
    os.mkdir(memory)
    options = "huge=within_size,size=90%"
    subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", memory], check=True)
    open(f"{memory}/progress", "wb").close()


def start_cluster(order, memory):
    """Gives the racks' nodes, and as many owners. Those are on the head, which is in no rack."""
    os.environ.update(RIVAL_MEMORY=memory, RAY_TMPDIR=order["folder"])
    cluster = Cluster(shutdown_at_exit=False)
    cluster.add_node(
        num_cpus=0,
        object_store_memory=OBJECT_STORE_BYTES_MIN,
        plasma_directory=memory,
        include_dashboard=False,
        include_log_monitor=False,
        no_monitor=True,
        _system_config=SYSTEM_CONFIG,
    )
    nodes = []
    for rack, slots in enumerate(order["slots_by_rack"]):
        # A pipe with a byte in it for each slot. It stays open here, or it would lose them.
        os.environ["RIVAL_SLOTS"] = path = f"{memory}/slots-{rack}"
        os.mkfifo(path)
        os.write(os.open(path, os.O_RDWR), b"." * slots)
        store = max(slots * order["memory_per_slot"], OBJECT_STORE_BYTES_MIN)
        tasks = slots * TASKS_PER_SLOT
        node = cluster.add_node(num_cpus=tasks, object_store_memory=store, plasma_directory=memory)
        nodes.append(node)
    ray.init(address=cluster.address, log_to_driver=False, logging_level="error")
    warm_up = ray.remote(lambda: time.sleep(1))
    for _ in range(2):
        ray.get([warm_up.remote() for _ in range(int(ray.cluster_resources()["CPU"]))])
    head = NodeAffinitySchedulingStrategy(cluster.head_node.node_id, soft=False)
    owners = [Owner.options(scheduling_strategy=head).remote() for _ in nodes]
    ray.get([owner.submit.remote([], head.node_id, False) for owner in owners])
    return nodes, owners


def kill_fullest_rack(nodes):
    """Takes it out of `nodes`."""
    free = ray._private.state.available_resources_per_node()
    total = ray._private.state.total_resources_per_node()

    def used(node):
        store = "object_store_memory"
        return total[node.node_id][store] - free.get(node.node_id, {}).get(store, 0)

    fullest = max(nodes, key=used)
    nodes.remove(fullest)
    raylet = psutil.Process(fullest.all_processes["raylet"][0].process.pid)
    for process in [raylet, *raylet.children(recursive=True)]:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.kill()


@ray.remote(num_cpus=0)
class Owner:
    """Submits jobs, and so keeps their objects' records. One process could not keep up with all."""

    def submit(self, tasks, node_id, may_stray):
        """Gives the makers of the job's kept files. No other file outlives its reader."""
        home = NodeAffinitySchedulingStrategy(node_id, soft=True, _spill_on_unavailable=may_stray)
        returning = functools.cache(
            lambda count: run_task.options(num_returns=count, scheduling_strategy=home)
        )
        made, kept = {}, {}
        for task in tasks:
            inputs = [made.pop(file, None) or kept.get(file, True) for file in task["needs"]]
            names = [] if task["is_kept"] else [f"out-{at}" for at in range(len(task["outputs"]))]
            outputs = returning(len(task["outputs"])).remote(task["command"], names, *inputs)
            outputs = outputs if len(names) > 1 else [outputs]
            (kept if task["is_kept"] else made).update(zip(task["outputs"], outputs))
        return kept


class Job:
    """A job's tasks, the kept files that it writes, and those that other jobs hand to it."""

    def __init__(self, tasks):
        self.tasks, self.node, self.seconds = tasks, None, None
        self.results = {file for task in tasks if task["is_kept"] for file in task["outputs"]}
        made = {file for task in tasks for file in task["outputs"]}
        self.handed = {file for task in tasks for file in task["needs"]} - made


def note_progress(awaited, written):
    """`awaited` has references to submissions, with None, and to kept files' makers, with those."""
    ready, _ = ray.wait(list(awaited), num_returns=len(awaited), timeout=0)
    for reference, value in zip(ready, ray.get(ready)):
        if (file := awaited.pop(reference)) is None:
            awaited.update((maker, file) for file, maker in value.items())
        else:
            written.add(file)


def run_jobs(order, nodes, owners, memory):
    """Gives the seconds at which each job succeeded, or None."""
    jobs = [Job(tasks) for tasks in order["jobs"]]
    queued, running, awaited, written = jobs.copy(), [], {}, set()
    task_count, has_lost_rack = sum(len(job.tasks) for job in jobs), False
    start = time.monotonic()

    def load(node):
        return sum(job.node is node for job in running)

    while (queued or running) and time.monotonic() - start < order["deadline_s"]:
        node = min(nodes, key=load)
        startable = (job for job in queued if job.handed <= written)
        if load(node) < JOBS_PER_RACK and (job := next(startable, None)):
            # The last jobs may use any rack that falls idle.
            job.node, may_stray = node, len(queued) <= len(nodes)
            owner = owners[len(queued) % len(owners)]
            awaited[owner.submit.remote(job.tasks, node.node_id, may_stray)] = None
            queued.remove(job)
            running.append(job)
            continue
        time.sleep(POLL_PERIOD_S)
        note_progress(awaited, written)
        for job in [job for job in running if job.results <= written]:
            job.seconds = time.monotonic() - start
            running.remove(job)
        if not has_lost_rack and os.stat(f"{memory}/progress").st_size >= task_count // 2:
            kill_fullest_rack(nodes)
            has_lost_rack = True
    runs = os.stat(f"{memory}/progress").st_size
    print(f"Ray ran {runs} tasks for the workload's {task_count}", file=sys.stderr)
    return [job.seconds for job in jobs]


def main():
    order = json.loads(sys.stdin.readline())
    # Ray's processes inherit standard output, and must not write between the answers.
    answers = os.fdopen(os.dup(1), "w", buffering=1)
    os.dup2(2, 1)
    memory = f"{order['folder']}/memory"
    prepare_namespaces(memory)
    nodes, owners = start_cluster(order, memory)
    print("started", file=answers)
    print(json.dumps(run_jobs(order, nodes, owners, memory)), file=answers)
    sys.stdin.read()
    os._exit(0)


if __name__ == "__main__":
    main()
