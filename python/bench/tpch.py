"""The TPC-H example on a cluster and as plain processes, in turn, with every answer checked."""

import os
import sys
import tempfile
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import data
import plain
import rack_loss
import run as example


@dataclass
class Round:
    """All the queries, with parameters of their own, once on each side."""

    name: str
    tasks: int = 0
    regrow_s: float = 0
    regrow_cpu_s: float = 0
    plain_s: float = 0
    plain_cpu_s: float = 0
    wrong: int = 0
    saved_at_kill: float = 0
    rebuilds: int = 0

    @property
    def slowdown(self):
        return self.regrow_s / self.plain_s


class Comparison:
    def __init__(self, cluster, folder, scale, parts, slots):
        self.cluster, self.folder, self.parts, self.slots = cluster, folder, parts, slots
        self.tables = folder / "tables"
        self.pids = [node["pid"] for node in cluster.nodes()]
        data.generate(self.tables, scale, parts)
        example.upload(cluster, self.tables)

    def play(self, name, seed, loses_rack=False):
        result, parameters = Round(name), data.parameters(seed)
        expected = data.expected(self.tables, parameters)
        sides = [
            lambda: self.on_cluster(result, parameters, expected, loses_rack),
            lambda: self.as_plain_processes(result, parameters, expected),
        ]
        for side in sides[::-1] if seed % 2 else sides:
            side()
        print(f"{name}: {result.regrow_s:.1f} s against {result.plain_s:.1f} s", file=sys.stderr)
        return result

    def on_cluster(self, result, parameters, expected, loses_rack):
        answers = f"/answers/{result.name}"
        cpu_before, since, start = self.cluster_cpu_s(), time.time(), time.perf_counter()
        job = example.submit(answers, parameters, self.parts)
        if loses_rack:
            _, result.saved_at_kill = rack_loss.kill_in_mid_run(
                self.cluster, job, self.parts, since
            )
        job.wait(progress=False)
        result.regrow_s = time.perf_counter() - start
        result.regrow_cpu_s = self.cluster_cpu_s() - cpu_before
        result.rebuilds = rack_loss.rebuilds(self.cluster, since)
        result.wrong += len(example.wrong_answers(self.cluster, answers, expected))

    def as_plain_processes(self, result, parameters, expected):
        with tempfile.TemporaryDirectory(dir=self.folder) as folder:
            cpu_before = own_cpu_s()
            result.plain_s, result.tasks, answers = plain.run(
                self.tables, folder, parameters, self.parts, self.slots
            )
            result.plain_cpu_s = own_cpu_s() - cpu_before
            result.wrong += len(data.wrong(answers, expected))

    def cluster_cpu_s(self):
        """Of this process, of every node, and of all that those have started."""
        return time.process_time() + sum(map(tree_cpu_s, self.pids))


def own_cpu_s():
    times = os.times()
    return times.user + times.system + times.children_user + times.children_system


def tree_cpu_s(pid):
    seconds = 0
    with suppress(OSError):
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        seconds += sum(map(int, fields[11:15])) / os.sysconf("SC_CLK_TCK")
        for children in Path(f"/proc/{pid}/task").glob("*/children"):
            seconds += sum(map(tree_cpu_s, children.read_text().split()))
    return seconds
