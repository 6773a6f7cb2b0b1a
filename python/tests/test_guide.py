"""docs/python.md, run from its own text."""

from pathlib import Path

from scripts import python, write

GUIDE = Path(__file__).parents[2] / "docs/python.md"


def test_the_guide_runs_as_it_is_written(tmp_path):
    blocks = [block.removeprefix("python\n") for block in GUIDE.read_text().split("```")[1::2]]
    assert len(blocks) >= 3
    python(write(tmp_path, {"guide.py": "".join(blocks)}) / "guide.py")
