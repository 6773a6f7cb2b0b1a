"""Running users' programs in interpreters of their own."""

import os
import subprocess
import sys
import textwrap
from pathlib import Path

PATIENCE_S = 300


def write(folder: Path, files: dict[str, str]) -> Path:
    for name, text in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(textwrap.dedent(text))
    return folder


def run(*command, cwd=None, stdin="", **environment) -> str:
    """What the command prints. It must succeed."""
    done = subprocess.run(
        command,
        cwd=cwd,
        input=textwrap.dedent(stdin),
        env={**os.environ, **{name: str(value) for name, value in environment.items()}},
        capture_output=True,
        text=True,
        timeout=PATIENCE_S,
    )
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def python(*arguments, **options) -> str:
    return run(sys.executable, *arguments, **options)
