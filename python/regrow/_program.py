"""A function as a recipe's files and a stage's arguments, and its tracebacks back again."""

import inspect
import math
import re
import sys
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from pathlib import Path

from . import _task
from ._modules import compile_module
from ._pickler import SOURCE_FILE, Excerpt, Pickler, Surroundings
from .errors import Invalid

START_FILE = "_regrow_start.py"
# Any version of Python can read this. Only one can read the bytecode that follows.
_START = """\
import sys
if sys.implementation.cache_tag != {tag!r}:
    sys.exit("this recipe was made by Python {version}, but the worker's %s is Python %d.%d; "
             "submit it with that version, or give `@regrow.recipe(python=...)` the path of a "
             "Python {version} on the workers" % ((sys.executable,) + sys.version_info[:2]))
from _regrow_task import main
main(sys.argv[1:])
"""
_TASK_SOURCE = Path(_task.__file__).read_bytes()
_ARGUMENT_LENGTH_MAX = 2048
_FRAME = re.compile(r'File "/program/([^"]+)", line (\d+)')


@dataclass(frozen=True)
class Program:
    """A function, as it and everything that it uses were at one moment."""

    name: str
    files: dict[str, bytes]
    """By their paths under /program. They are the same wherever the function was written."""
    arguments: list[str]
    """The params that are no part of the recipe, so that new values need no new trial."""
    installed: set[str]
    """The installed packages that it is known to import."""
    _excerpts: list[Excerpt]
    _origins: dict[str, str]

    @staticmethod
    def of(function: Callable[..., object], params: Mapping[str, object]) -> "Program":
        words = {name: _argument(name, params[name]) for name in sorted(params)}
        stored_params = {name: params[name] for name, word in words.items() if word is None}
        declared = inspect.signature(function).parameters
        wanted = [name for name in ("task", "tasks") if name in declared and name not in params]

        pickler = Pickler(inspect.unwrap(function))
        pickled = pickler.dumps((function, stored_params, wanted, Surroundings()))
        version = "{}.{}".format(*sys.version_info)
        files = {
            START_FILE: _START.format(tag=sys.implementation.cache_tag, version=version).encode(),
            "_regrow_task.pyc": compile_module(_TASK_SOURCE, "_regrow_task.py")[0],
            _task.FUNCTION_FILE: pickled,
            SOURCE_FILE: "".join(pickler.source.lines).encode(errors="replace"),
            **pickler.modules.files,
        }
        arguments = [word for word in words.values() if word is not None]
        modules = pickler.modules
        name = getattr(function, "__name__", type(function).__name__).strip("<>")
        excerpts = pickler.source.excerpts
        return Program(name, files, arguments, modules.installed, excerpts, modules.origins)

    def localize(self, traceback: str) -> str:
        """Puts the user's own file names and line numbers into a task's traceback."""

        def local(frame: re.Match[str]) -> str:
            path, line = frame[1], int(frame[2])
            for lines, file, first_line in self._excerpts if path == SOURCE_FILE else []:
                if line in lines:
                    return f'File "{file}", line {first_line + line - lines.start}'
            return f'File "{self._origins.get(path, "/program/" + path)}", line {line}'

        return _FRAME.sub(local, traceback)


def _argument(name: str, value: object) -> str | None:
    """A param as one word, unless it is large or brings code with it."""
    if not name.isidentifier():
        raise Invalid(f"{name!r} cannot be the name of a param")
    if _is_literal(value):
        # A brace in a string could be taken for the start of a placeholder such as `{in}`.
        text = ascii(value).replace("{", r"\x7b")
    else:
        pickler = Pickler()
        text = "pickle:" + pickler.dumps(value, f"the param `{name}`").hex()
        if pickler.source.excerpts or pickler.modules.files or pickler.modules.installed:
            return None
    return f"{name}={text}" if len(text) <= _ARGUMENT_LENGTH_MAX else None


def _is_literal(value: object) -> bool:
    """Whether it can be written as people would like to read it in a file's lineage."""
    if type(value) is list or type(value) is tuple:
        return all(type(item) not in (list, tuple) and _is_literal(item) for item in value)
    if type(value) is float:
        return math.isfinite(value)
    if type(value) is int:
        return value.bit_length() < _ARGUMENT_LENGTH_MAX
    return type(value) in (str, bytes, bool, type(None))
