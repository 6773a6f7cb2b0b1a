"""Runs TPC-H queries on a local cluster, kills a rack in mid-run, and checks every answer."""

import argparse
import sys
import tempfile
import time
from pathlib import Path

import data
import rack_loss
from queries import QUERIES

import regrow


def upload(cluster, tables):
    for file in sorted(tables.glob("*/*.parquet")):
        cluster.put(f"/tpch/{file.relative_to(tables)}", file)


def submit(folder, parameters, partitions):
    """Starts one job for all the queries. Each one's answer will be `folder`/QUERY."""
    answers = [
        QUERIES[name]([f"{folder}/{name}"], partitions, **values)
        for name, values in parameters.items()
    ]
    return regrow.submit(*answers, name="tpch")


def wrong_answers(cluster, folder, expected):
    """The queries whose rows are not the expected ones."""
    with tempfile.TemporaryDirectory() as local:
        for name in expected:
            cluster.get(f"{folder}/{name}", f"{local}/{name}")
        return data.wrong({name: f"{local}/{name}" for name in expected}, expected)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=float, default=1, help="1 is 6 million line items")
    parser.add_argument("--parts", type=int, default=8, help="the tasks of a stage, 4 or more")
    parser.add_argument("--workers", type=int, default=6, help="dealt into three racks")
    parser.add_argument("--seed", type=int, default=0, help="draws the queries' parameters")
    options = parser.parse_args()
    parameters = data.parameters(options.seed)

    with (
        tempfile.TemporaryDirectory() as tables,
        regrow.local_cluster(options.workers, racks=3, slots=1, trace=True) as cluster,
    ):
        print(f"Generating and uploading TPC-H at scale factor {options.scale:g}", flush=True)
        data.generate(tables, options.scale, options.parts)
        upload(cluster, Path(tables))
        expected = data.expected(tables, parameters)

        start = time.time()
        job = submit("/answers", parameters, options.parts)
        rack, saved = rack_loss.kill_in_mid_run(cluster, job, options.parts, start)
        print(f"Killed {rack} with {saved:.0%} of the tasks saved", flush=True)
        job.wait()
        print(f"Tasks run again to regrow what it held: {rack_loss.rebuilds(cluster, start)}")
        wrong = wrong_answers(cluster, "/answers", expected)

    for name, rows in expected.items():
        verdict = "DIFFERENT from" if name in wrong else "the same as"
        print(f"{name:>4}: {len(rows):>3} rows, {verdict} in one DuckDB process")
    sys.exit(1 if wrong else 0)


if __name__ == "__main__":
    main()
