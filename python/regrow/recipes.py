"""Recipes, stages and the four mappings: a job as it is written, before any cluster sees it."""

import functools
import inspect
import os
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field
from datetime import timedelta
from pathlib import Path
from typing import Any, Generic, Literal, ParamSpec, TypeVar, overload

from ._program import Program
from .errors import Invalid
from .views import Entry

P = ParamSpec("P")
R = TypeVar("R")
LocalPath = str | os.PathLike[str]
Keep = Literal["until-consumed", "until-job-ends", "forever"]


@dataclass(frozen=True)
class Submitted:
    """A stage of a submitted job, which may still be running. `job[stage]` gives one."""

    job: int
    name: str


@dataclass(frozen=True)
class Input:
    """Some files, and which task of a stage reads which of them."""

    source: "Stage | Submitted | str | tuple[str, ...]"
    mapping: Literal["one-to-one", "gather", "shuffle", "broadcast"]


@dataclass(frozen=True)
class Settings:
    """What a recipe needs beside its function. See `recipe`."""

    env: dict[str, str]
    include: list[Path]
    runtime: list[str]
    python: str | None
    no_lineage: bool


@dataclass(frozen=True, eq=False)
class Stage:
    """N tasks of one recipe. `Recipe.stage` makes one, and `regrow.submit` runs it."""

    name: str
    inputs: tuple[Input, ...] = field(repr=False)
    _settings: Settings = field(repr=False)
    _program: Program = field(repr=False)
    _keys: dict[str, Any] = field(repr=False)
    """Those of a job file."""
    _input_lists: int = field(repr=False)


Source = Stage | Submitted | str | Iterable[str | Entry]
"""A stage, a folder or other prefix of stored files, or a list of stored files."""


def one_to_one(source: Source) -> Input:
    """Task `i` reads stored file `i`, or the outputs of the source's task `i`."""
    return Input(_frozen(source), "one-to-one")


def gather(source: Source) -> Input:
    """The source is split in order into a run for each task. With one task, that reads it all."""
    return Input(_frozen(source), "gather")


def shuffle(source: Source) -> Input:
    """Task `i` reads output `i` of each of the source's tasks, or every `tasks`-th stored file."""
    return Input(_frozen(source), "shuffle")


def broadcast(source: Source) -> Input:
    """Every task reads every file."""
    return Input(_frozen(source), "broadcast")


def _frozen(source: Source) -> Stage | Submitted | str | tuple[str, ...]:
    if isinstance(source, Stage | Submitted | str):
        return source
    if isinstance(source, Iterable):
        paths = tuple(it.path if isinstance(it, Entry) else it for it in source)
        if all(isinstance(path, str) for path in paths):
            return paths
    raise TypeError(f"a source is one stage, one prefix, or a list of stored paths; not {source!r}")


class Recipe(Generic[P, R]):
    """A function that a cluster can run. Calling it runs it here, as before."""

    def __init__(self, function: Callable[P, R], settings: Settings) -> None:
        functools.update_wrapper(self, function, updated=())
        self.function = function
        self._settings = settings

    def __call__(self, *arguments: P.args, **keywords: P.kwargs) -> R:
        return self.function(*arguments, **keywords)

    def stage(
        self,
        *inputs: Input,
        outputs: int | None = None,
        output: str | Iterable[str] | None = None,
        tasks: int | None = None,
        params: Mapping[str, object] | None = None,
        name: str | None = None,
        keep: Keep | None = None,
        timeout: float | timedelta | str | None = None,
        heap: int | str | None = None,
        processes: int | None = None,
    ) -> Stage:
        """A stage that runs the function as it, its globals and its modules are now.

        Args:
            inputs: Each is `one_to_one`, `gather`, `shuffle` or `broadcast` of a source.
            outputs: How many files each task writes. One by default.
            output: A folder for the files, or a path for each. Otherwise only stages can read them.
            tasks: How many. By default, what a one-to-one or shuffle input implies, or else one.
            params: Keyword arguments for the function.
            name: For progress and lineage. The function's by default.
            keep: When the outputs are deleted. By default never if they have paths.
            timeout: A task's wall time. A number is in seconds. An hour by default.
            heap: The memory of a task's processes, files aside. "4GiB" by default.
            processes: A task's processes and threads at once. 256 by default.
        """
        name = name or getattr(self.function, "__name__", "stage").strip("<>")
        for given in inputs:
            if not isinstance(given, Input):
                raise TypeError(
                    f"say how the tasks of {name} share {given!r}: wrap it in regrow.one_to_one, "
                    "gather, shuffle or broadcast"
                )
        if isinstance(timeout, timedelta):
            timeout = timeout.total_seconds()
        keys = {
            "outputs": outputs,
            "output": output if output is None or isinstance(output, str) else list(output),
            "tasks": tasks,
            "keep": keep,
            "timeout": f"{timeout * 1000:.0f}ms" if isinstance(timeout, int | float) else timeout,
            "heap": heap,
            "processes": processes,
        }
        lists = self._input_lists(name, len(inputs), params or {})
        program = Program.of(self.function, params or {})
        return Stage(name, inputs, self._settings, program, keys, lists)

    def _input_lists(self, name: str, inputs: int, params: Mapping[str, object]) -> int:
        """How many lists go before the outputs. A wrong signature fails here, not in a task."""
        signature = inspect.signature(self.function)
        keywords = {it: 0 for it in ("task", "tasks") if it in signature.parameters} | {**params}
        # A stage without inputs may run `f(outputs)` or `f(inputs, outputs)`.
        complaints = []
        for lists in [inputs] if inputs else [0, 1]:
            try:
                signature.bind(*[[]] * (lists + 1), **keywords)
                return lists
            except TypeError as complaint:
                complaints.append(complaint)
        raise TypeError(
            f"{name}{signature} must take a list of paths for each of the stage's {inputs} inputs, "
            f"then one of outputs, and the params {sorted(params)}: {complaints[0]}"
        )

    def _stored_as(self) -> Callable[P, R]:
        """One recipe may call another."""
        return self.function

    def __reduce__(self) -> str:
        return self.function.__qualname__


@overload
def recipe(function: Callable[P, R], /) -> Recipe[P, R]: ...
@overload
def recipe(
    *,
    env: Mapping[str, str] | None = None,
    include: Iterable[LocalPath] = (),
    runtime: Iterable[LocalPath] = (),
    python: LocalPath | None = None,
    no_lineage: bool = False,
) -> Callable[[Callable[P, R]], Recipe[P, R]]: ...
def recipe(
    function: Callable[P, R] | None = None,
    /,
    *,
    env: Mapping[str, str] | None = None,
    include: Iterable[LocalPath] = (),
    runtime: Iterable[LocalPath] = (),
    python: LocalPath | None = None,
    no_lineage: bool = False,
) -> Recipe[P, R] | Callable[[Callable[P, R]], Recipe[P, R]]:
    """Turns a function from input paths to output paths into a recipe.

    The function takes a `list[Path]` for each of its stage's inputs, then one of outputs, and then
    the stage's params. If it has parameters called `task` or `tasks`, they get the task's number
    and their count. It must write every output, and the same bytes whenever it is run.

    Args:
        env: Variables that tasks see. Yours are not passed on.
        include: More local files and folders to store. A task sees each as `/program/NAME`.
        runtime: More folders that tasks need, and that every worker has and allows.
        python: An interpreter on the workers, of this one's version, to use with its own packages.
        no_lineage: It is not deterministic, so make its outputs durable before they are saved.
    """
    if isinstance(include, str) or isinstance(runtime, str):
        raise TypeError("`include` and `runtime` are lists of paths")
    settings = Settings(
        dict(env or {}),
        [Path(os.path.abspath(path)) for path in include],
        [os.path.abspath(folder) for folder in runtime],
        None if python is None else os.path.abspath(python),
        no_lineage,
    )

    def decorate(function: Callable[P, R]) -> Recipe[P, R]:
        lazy = (
            inspect.iscoroutinefunction,
            inspect.isgeneratorfunction,
            inspect.isasyncgenfunction,
        )
        if any(is_lazy(function) for is_lazy in lazy):
            raise Invalid(f"calling {function!r} would not run it; a recipe is a plain function")
        return Recipe(function.function if isinstance(function, Recipe) else function, settings)

    return decorate if function is None else decorate(function)
