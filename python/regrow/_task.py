"""The task's side of a recipe: it rebuilds the stored function, and calls it.

This file is stored with every recipe, so workers need no regrow package, and a change to it makes
every recipe a new one. Every task pays for what it imports.
"""

import builtins
import gc
import marshal
import os
import sys
from _pickle import loads
from pathlib import Path
from types import CellType, FunctionType, ModuleType

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

FUNCTION_FILE = "_regrow_function.pickle"
SEPARATOR = "--"


def main(arguments: list[str]) -> None:
    """Takes `NAME TASK TASKS`, and then, each after a separator: inputs..., outputs, params."""
    groups: list[list[str]] = [[]]
    for word in arguments:
        if word == SEPARATOR:
            groups.append([])
        else:
            groups[-1].append(word)
    (_, task, tasks), *files, words = groups
    _stand_in_for_site()
    _stand_in_for_regrow()
    # Standard output is discarded, and the end of standard error is shown if the task fails.
    sys.stdout = sys.stderr
    try:
        # Imports make many objects and no garbage.
        gc.disable()
        with open(f"/program/{FUNCTION_FILE}", "rb") as stored:
            function, params, wanted, _ = loads(stored.read())
        params.update(_param(word) for word in words)
        params.update(it for it in [("task", int(task)), ("tasks", int(tasks))] if it[0] in wanted)
        gc.enable()
        function(*([Path(path) for path in group] for group in files), **params)
    except Exception as error:
        _report(error)
        sys.exit(1)


def _param(word: str) -> "tuple[str, Any]":
    name, _, value = word.partition("=")
    if value.startswith("pickle:"):
        return name, loads(bytes.fromhex(value.removeprefix("pickle:")))
    return name, eval(value, {})


def _report(error: Exception) -> None:
    import traceback

    if isinstance(error, ImportError):
        error.add_note(
            f"The worker's {sys.executable} looked in {', '.join(sys.path)}. Install the package "
            "there on every worker. If it is your own module, import it with an `import` "
            "statement or name it in `@regrow.recipe(include=[...])`."
        )
    if isinstance(error, FileNotFoundError):
        error.add_note(
            "A task sees only its inputs and its recipe. To store a file of yours with that, use "
            "`@regrow.recipe(include=[...])`."
        )
    frames = error.__traceback__
    traceback.print_exception(type(error), error, frames and frames.tb_next)


def _stand_in_for_site() -> None:
    """`site` is skipped: it is slow, and the recipe says where the packages are."""
    if packages := os.environ.get("REGROW_PACKAGES"):
        sys.path += packages.split(":")
        os.environ.setdefault("PYTHONPATH", packages)
    vars(builtins).update(exit=sys.exit, quit=sys.exit)


def _stand_in_for_regrow() -> None:
    """A stored module may import regrow to declare recipes and stages, which means nothing here."""

    def nothing(*_: object, **__: object) -> None:
        pass

    def recipe(function: "Any" = None, **_: object) -> "Any":
        if function is None:
            return recipe
        function.stage = nothing
        return function

    def unavailable(name: str) -> type:
        def refuse(*_: object, **__: object) -> None:
            raise RuntimeError(
                f"a task cannot call regrow.{name}, since it sees only its inputs. If a module "
                'calls it on import, move that under `if __name__ == "__main__":`'
            )

        if name.startswith("__"):
            raise AttributeError(name)
        generic = classmethod(lambda cls, _: cls)
        return type(name, (Exception,), {"__init__": refuse, "__class_getitem__": generic})

    regrow = ModuleType("regrow")
    vars(regrow).update(dict.fromkeys(["one_to_one", "gather", "shuffle", "broadcast"], nothing))
    vars(regrow).update(__path__=[], __getattr__=unavailable, recipe=recipe)
    sys.modules.update({"regrow": regrow, "regrow._task": sys.modules[__name__]})


# The stored pickle calls the rest.


def module(name: str) -> ModuleType:
    __import__(name)
    return sys.modules[name]


def globals_of(name: str) -> "dict[str, Any]":
    return vars(module(name))


def fresh_globals(name: str, package: str | None, file: str) -> "dict[str, Any]":
    fresh = ModuleType(name)
    vars(fresh).update(__package__=package, __file__=file, __builtins__=builtins)
    if name == "__main__":
        # So that the task can itself pickle what the script defined.
        sys.modules["_regrow_main"], sys.modules[name] = sys.modules[name], fresh
    return vars(fresh)


def published(names: "dict[str, Any]", make: "Any", arguments: "Any") -> object:
    """Makes a class of the script's, and puts it where the pickle of an instance will look."""
    made = make(*arguments)
    names[made.__name__] = made
    return made


def empty_cell() -> CellType:
    return CellType()


def fill_cell(cell: CellType, contents: list[object]) -> None:
    (cell.cell_contents,) = contents


def bare_function(code: bytes, names: "dict[str, Any]", cells: "Any") -> FunctionType:
    return FunctionType(marshal.loads(code), names, closure=cells)


def fill_function(function: FunctionType, state: "tuple[Any, ...]") -> None:
    _steps, names, attributes = state
    function.__globals__.update(names)
    for name, value in attributes.items():
        setattr(function, name, value)


def cached(function: FunctionType, settings: "dict[str, Any]") -> object:
    from functools import lru_cache

    return lru_cache(**settings)(function)


def register(dispatcher: "Any", cases: "dict[type, Any]") -> None:
    for kind, function in cases.items():
        dispatcher.register(kind, function)


def restore(home: str, path: tuple[str, ...], value: "Any", is_whole: bool) -> None:
    owner: Any = module(home)
    for name in path[:-1]:
        owner = getattr(owner, name, None)
    # The client may have made the owner on first use, as the task then will.
    if not hasattr(owner, "__dict__"):
        return
    old = vars(owner).get(path[-1])
    if type(old) is type(value) and type(old) in (list, dict, set):
        # In place, since default arguments and other modules may have it too.
        if is_whole and old is not value:
            old.clear()
        if old is not value:
            (old.extend if type(old) is list else old.update)(value)
    elif not is_whole:
        return
    elif isinstance(owner, type):
        setattr(owner, path[-1], value)
    else:
        vars(owner)[path[-1]] = value


def round_decimals(digits: int, rounding: str) -> None:
    from decimal import getcontext

    getcontext().prec, getcontext().rounding = digits, rounding


def same(value: object) -> object:
    return value
