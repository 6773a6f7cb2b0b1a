"""Stages as a job file (docs/jobs.md), which the Rust client checks, uploads and submits."""

import filecmp
import itertools
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from . import _interpreter, _native
from ._program import START_FILE
from ._task import SEPARATOR
from .errors import Invalid
from .recipes import Input, Stage, Submitted

# Without it the order of a set of strings differs in the trial, and the recipe is refused.
_ENVIRONMENT = {"PYTHONHASHSEED": "0", "PYTHONUTF8": "1"}


def name_stages(last: Iterable[Stage]) -> dict[Stage, str]:
    """These stages and all that they read, each after its sources and with a name of its own."""
    names: dict[Stage, str] = {}
    taken: set[str] = set()
    # Not by recursion: a chain can be longer than Python's stack.
    pending = [*last][::-1]
    while pending:
        sources = [given.source for given in pending[-1].inputs]
        if unnamed := [it for it in sources if isinstance(it, Stage) and it not in names]:
            pending += unnamed[::-1]
        elif (stage := pending.pop()) not in names:
            numbered = (f"{stage.name}-{number}" for number in itertools.count(2))
            names[stage] = next(
                n for n in itertools.chain([stage.name], numbered) if n not in taken
            )
            taken.add(names[stage])
    return names


class JobFile:
    """Describes stages for one cluster, and writes their programs into `folder`."""

    def __init__(self, client: _native.Client, names: dict[Stage, str], folder: Path) -> None:
        self._client, self._names, self._folder = client, names, folder
        self._written: dict[object, Path] = {}
        self._allowed = _interpreter.allowed_runtime(client.cluster_dir)

    def stages(self) -> list[dict[str, Any]]:
        return [
            {
                "name": name,
                "inputs": [self._input(given) for given in stage.inputs],
                "args": stage._program.arguments,
                **self._recipe(stage),
                **stage._keys,
            }
            for stage, name in self._names.items()
        ]

    def _recipe(self, stage: Stage) -> dict[str, Any]:
        settings, program = stage._settings, stage._program
        if settings.python:
            python = _interpreter.named(settings.python)
        else:
            python = _interpreter.choose(self._allowed, program.installed)
        lists = [f"{{in{at}}}" for at in range(len(stage.inputs))] or ["{in}"] * stage._input_lists
        command = [*python.command, f"/program/{START_FILE}", program.name, "{task}", "{tasks}"]
        for placeholder in [*lists, "{out}", "{args}"]:
            command += [SEPARATOR, placeholder]
        return {
            "command": command,
            "env": _ENVIRONMENT | python.environment | settings.env,
            "bundle": [str(path) for path in self._write(program.files, settings.include)],
            "runtime": list(dict.fromkeys([*python.runtime, *settings.runtime])),
            "no_lineage": settings.no_lineage,
        }

    def _write(self, files: dict[str, bytes], include: list[Path]) -> list[Path]:
        """Stages with the same files share a folder, so that the client uploads it once."""
        key = (*files.items(), *include)
        if key not in self._written:
            folder = self._written[key] = self._folder / str(len(self._written))
            for path, contents in files.items():
                (folder / path).parent.mkdir(parents=True, exist_ok=True)
                (folder / path).write_bytes(contents)
            for local in include:
                _link(local, folder / local.name)
        return sorted(self._written[key].iterdir())

    def _input(self, given: Input) -> dict[str, Any]:
        source: dict[str, Any]
        match given.source:
            case Stage() as stage:
                source = {"stage": self._names[stage]}
            case Submitted(job, name):
                source = {"job": job, "stage": name}
            case str(prefix):
                source = self._stored(prefix)
            case paths:
                source = {"files": paths}
        return {**source, "map": given.mapping}

    def _stored(self, prefix: str) -> dict[str, Any]:
        """Someone who writes "/b/sales" means that file or folder, and not "/b/sales-old" too."""
        if not prefix.endswith("/"):
            if self._client.first_path(prefix) == prefix:
                return {"files": [prefix]}
            if self._client.first_path(prefix + "/"):
                return {"prefix": prefix + "/"}
        return {"prefix": prefix}


def _link(local: Path, name: Path) -> None:
    """Merges an included folder with its modules that are stored already. Its caches stay out,
    since they differ from run to run."""
    if local.is_dir():
        name.mkdir(exist_ok=True)
        for inner in local.iterdir():
            if inner.name not in ("__pycache__", ".git"):
                _link(inner, name / inner.name)
    elif not local.is_file():
        raise Invalid(f"cannot include {local} in a recipe: it is no file or folder")
    elif not name.exists():
        name.symlink_to(local)
    elif not filecmp.cmp(local, name, shallow=False):
        raise Invalid(f"cannot include {local} in a recipe: another file has its name there")
