"""`./dev bench python`: what the package costs a reader, and what the store costs Python stages.

journal/python-speed.md says what each figure counts.
"""

import argparse
import json
import os
import random
import shutil
import signal
import statistics
import sys
import tempfile
from pathlib import Path

import reading
import tpch

import regrow

MIB = 1 << 20
TMPFS = "/dev/shm"
READ_SIZES = {"read_share": (1, 256 * MIB), "read_share_4mib": (32, 4 * MIB)}


def parse_options():
    parser = argparse.ArgumentParser(prog="./dev bench python", description=__doc__)
    slots = max(3, min(8, len(os.sched_getaffinity(0))))
    parser.add_argument("--scale", type=float, default=1, help="TPC-H's scale factor")
    parser.add_argument("--parts", type=int, default=8, help="the tasks of a stage, 4 or more")
    parser.add_argument("--slots", type=int, default=slots, help="tasks at once, on each side")
    parser.add_argument("--rounds", type=int, default=5, help="beside the cold one and the loss")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="of parameters")
    return parser.parse_args()


def ensure_tmpfs(size_bytes):
    """A container's is often too small. Then this starts over, with a plain one of its own."""
    if shutil.disk_usage(TMPFS).free >= size_bytes:
        return
    mount = f'mount -t tmpfs -o size={size_bytes + MIB} tmpfs {TMPFS} && exec "$@"'
    os.execvp("unshare", ["unshare", "-rm", "sh", "-c", mount, "sh", *sys.orig_argv])


def measure_reads(cluster, folder):
    figures = {}
    print(f"{'Arrow files':<14}{'regrow GB/s':>13}{'tmpfs GB/s':>12}{'share':>8}")
    for name, (files, size_bytes) in READ_SIZES.items():
        ours, plain = reading.measure(cluster, folder, files, size_bytes)
        label = f"{files} x {size_bytes // MIB} MiB"
        print(f"{label:<14}{ours / 1e9:>13.2f}{plain / 1e9:>12.2f}{ours / plain:>8.2f}")
        figures[name] = ours / plain
    return figures


def measure_tpch(cluster, folder, options):
    comparison = tpch.Comparison(cluster, folder, options.scale, options.parts, options.slots)
    seeds = iter(range(options.seed, sys.maxsize))
    cold = comparison.play("cold", next(seeds))
    warm = [comparison.play(f"round-{number + 1}", next(seeds)) for number in range(options.rounds)]
    loss = comparison.play("rack-loss", next(seeds), loses_rack=True)

    print(f"\nTPC-H at scale factor {options.scale:g}: {cold.tasks} tasks, {options.slots} at once")
    print(f"{'':<10}{'regrow s':>10}{'plain s':>9}{'slowdown':>10}{'CPU s':>8}{'plain':>7}  wrong")
    for it in [cold, *warm, loss]:
        # A dead node takes its count with it.
        cpu = "-" if it is loss else f"{it.regrow_cpu_s:.1f}"
        times = f"{it.regrow_s:>10.2f}{it.plain_s:>9.2f}{it.slowdown:>10.2f}"
        print(f"{it.name:<10}{times}{cpu:>8}{it.plain_cpu_s:>7.1f}{it.wrong:>7}")
    print(f"A rack died with {loss.saved_at_kill:.0%} saved, and {loss.rebuilds} tasks ran again.")
    return {
        "tpch_wrong": sum(it.wrong for it in [cold, *warm, loss]),
        "tpch_slowdown": statistics.median(it.slowdown for it in warm),
        "tpch_cpu_ratio": statistics.median(it.regrow_cpu_s / it.plain_cpu_s for it in warm),
        "tpch_cold_slowdown": cold.slowdown,
        "tpch_rack_loss_slowdown": loss.slowdown,
        "tpch_saved_at_kill": loss.saved_at_kill,
        "tpch_rebuilds": loss.rebuilds,
        "tpch_tasks": cold.tasks,
    }


def main():
    options = parse_options()
    # Dying at once would leave the files in TMPFS, and so their memory.
    for each in (signal.SIGTERM, signal.SIGHUP):
        if signal.getsignal(each) != signal.SIG_IGN:
            signal.signal(each, lambda number, _: sys.exit(128 + number))
    ensure_tmpfs(int(max(1, options.scale) * 1024 * MIB))
    with (
        tempfile.TemporaryDirectory(dir=TMPFS, prefix="regrow-bench-") as folder,
        regrow.local_cluster(options.slots, slots=1, trace=True) as cluster,
    ):
        figures = measure_reads(cluster, Path(folder))
        figures |= measure_tpch(cluster, Path(folder), options)
    print(json.dumps({name: round(value, 3) for name, value in figures.items()} | vars(options)))
    if figures["tpch_wrong"]:
        sys.exit("an answer was wrong")
    if not figures["tpch_rebuilds"] or figures["tpch_saved_at_kill"] == 1:
        sys.exit("the rack's death forced no task to run again, so that round shows nothing")


if __name__ == "__main__":
    main()
