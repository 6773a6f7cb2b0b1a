"""The TPC-H example, as its README runs it but smaller, and its check of the answers."""

import re
import runpy
import subprocess
import sys
from decimal import Decimal
from pathlib import Path

EXAMPLE = Path(__file__).parents[2] / "examples" / "tpch"


def test_the_answers_are_duckdbs_own_though_a_rack_dies_in_mid_run() -> None:
    # At this scale and seed every query has rows.
    options = ["--scale=0.3", "--parts=4", "--workers=3", "--seed=0"]
    done = subprocess.run(
        [sys.executable, EXAMPLE / "run.py", *options], capture_output=True, text=True, check=False
    )
    assert done.returncode == 0, done.stdout + done.stderr
    assert re.search(r"Killed rack-\d with \d\d% of the tasks saved", done.stdout)
    assert re.search(r"regrow what it held: [1-9]", done.stdout)
    assert len(re.findall(r" [1-9]\d* rows, the same as", done.stdout)) == 7


def test_an_answer_that_is_off_by_a_digit_a_row_or_its_order_is_wrong() -> None:
    agree = runpy.run_path(str(EXAMPLE / "data.py"))["agree"]
    first, second = ("A", Decimal("123456789012345.0001"), 0.5), ("B", Decimal(2), 0.25)
    assert agree([first, second], [first, second])
    assert not agree([second, first], [first, second])
    assert not agree([first], [first, second])
    assert not agree([("A", Decimal("123456789012345.0002"), 0.5)], [first])
    assert not agree([("A", first[1], 0.500000001)], [first])
    assert not agree([("B", 2.0, 0.25)], [second])
