"""The parts of TPC-H that are not ours: its data, its parameters, and the answers to expect."""

import math
import random
import shutil
import subprocess
import sys
from pathlib import Path

import duckdb

LARGE_TABLES = ["lineitem", "orders", "partsupp"]
SMALL_TABLES = ["customer", "nation", "part", "region", "supplier"]
STANDARD = Path(__file__).parent / "standard"

SEGMENTS = ["AUTOMOBILE", "BUILDING", "FURNITURE", "HOUSEHOLD", "MACHINERY"]
REGIONS = ["AFRICA", "AMERICA", "ASIA", "EUROPE", "MIDDLE EAST"]
COLORS = ["almond", "azure", "coral", "green", "ivory", "khaki", "linen", "orchid", "salmon"]


def generate(folder, scale, parts):
    """Writes folder/TABLE/TABLE.N.parquet, with each large table in `parts` files."""
    generator = shutil.which("tpchgen-cli", path=Path(sys.executable).parent) or "tpchgen-cli"
    for tables, count in (LARGE_TABLES, parts), (SMALL_TABLES, 1):
        options = [f"--scale-factor={scale}", f"--tables={','.join(tables)}", f"--parts={count}"]
        command = [generator, "parquet", "--quiet", f"--output-dir={folder}", *options]
        subprocess.run(command, check=True)


def parameters(seed):
    """Each query's parameters, drawn from the ranges that the standard gives."""
    draw = random.Random(seed)
    year, month = divmod(1993 * 12 + draw.randint(1, 24), 12)
    return {
        "q1": {"delta": draw.randint(60, 120)},
        "q3": {"segment": draw.choice(SEGMENTS), "date": f"1995-03-{draw.randint(1, 31):02}"},
        "q5": {"region": draw.choice(REGIONS), "date": f"{draw.randint(1993, 1997)}-01-01"},
        "q6": {
            "date": f"{draw.randint(1993, 1997)}-01-01",
            "discount": f"0.0{draw.randint(2, 9)}",
            "quantity": draw.randint(24, 25),
        },
        "q9": {"color": draw.choice(COLORS)},
        "q10": {"date": f"{year}-{month + 1:02}-01"},
        "q18": {"quantity": draw.randint(312, 315)},
    }


def expected(folder, parameters):
    """Each query's rows, from the standard's text, run on whole tables in this one process."""
    database = duckdb.connect()
    for table in LARGE_TABLES + SMALL_TABLES:
        database.execute(f"create view {table} as from '{folder}/{table}/*.parquet'")
    return {
        name: database.sql((STANDARD / f"{name}.sql").read_text().format(**values)).fetchall()
        for name, values in parameters.items()
    }


def wrong(answers, expected):
    """The queries whose answer, a local Parquet file, does not have the expected rows."""
    database = duckdb.connect()
    got = {name: database.read_parquet(file).fetchall() for name, file in answers.items()}
    return [name for name, rows in expected.items() if not agree(got[name], rows)]


def agree(got, wanted):
    """Whether two answers have the same rows in the same order.

    Decimals must be equal. The only floats are Q1's averages, whose last bit may be rounded apart.
    """

    def same(one, other):
        if isinstance(one, float) and isinstance(other, float):
            return math.isclose(one, other, rel_tol=1e-14)
        return type(one) is type(other) and one == other

    def same_row(one, other):
        return len(one) == len(other) and all(map(same, one, other))

    return len(got) == len(wanted) and all(map(same_row, got, wanted))
