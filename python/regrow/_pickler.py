"""Pickles a function by value, with all that it uses, to the same bytes in every run.

Functions of the script or of the recipe's own module are stored one by one, since importing a
script would run it. Any other module is imported by the task. journal/python-recipes.md says why.
"""

import builtins
import contextlib
import decimal
import functools
import io
import linecache
import marshal
import pickle
import re
import sys
import threading
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from types import BuiltinMethodType, CellType, CodeType, FunctionType, MethodType, ModuleType
from typing import Any, NamedTuple, cast

import cloudpickle

from . import _bytecode, _task
from ._modules import Modules
from ._state import State
from .errors import Invalid

SOURCE_FILE = "_regrow_source.py"
_SCRIPTS = ("__main__", "__mp_main__")
_CLOUDPICKLE_CLASS_ID = re.compile("[0-9a-f]{32}")
_ATTRIBUTES = ("__name__", "__qualname__", "__module__", "__doc__", "__defaults__")
_SET_FOR_TASK = ("__name__", "__file__", "__package__", "__builtins__")
_DISPATCHER = cast(FunctionType, functools.singledispatch(repr)).__code__
_LOCKS = {type(threading.Lock()): threading.Lock, type(threading.RLock()): threading.RLock}

Reduced = tuple[Any, ...]


class Excerpt(NamedTuple):
    """One function's lines in `SOURCE_FILE`, and where they came from."""

    lines: range
    file: str
    first_line: int


@dataclass
class Source:
    """The text of the stored functions, one after another. Where they were is no part of it."""

    lines: list[str] = field(default_factory=list)
    excerpts: list[Excerpt] = field(default_factory=list)

    def add(self, code: CodeType, names: dict[str, Any]) -> CodeType:
        """Appends the text of `code`, and gives the code that points there."""
        first, count = code.co_firstlineno, _bytecode.last_line(code) - code.co_firstlineno + 1
        # The plain REPL keeps no text.
        text = linecache.getlines(code.co_filename, names)[first - 1 : first - 1 + count]
        start = len(self.lines) + 1
        self.lines += text + ["\n"] * (count - len(text))
        self.excerpts.append(Excerpt(range(start, start + count), code.co_filename, first))
        return _bytecode.moved(code, f"/program/{SOURCE_FILE}", start - first)


@dataclass(eq=False)
class _Call:
    """Unpickles as `function(*arguments)`."""

    function: Callable[..., object]
    arguments: tuple[object, ...]

    def __reduce__(self) -> Reduced:
        return self.function, self.arguments


class _Named(NamedTuple):
    """A value, and what to call it if it cannot be stored."""

    name: str
    value: object


class Surroundings:
    """Unpickling it makes the task's modules as they are here. It goes after all that uses them."""


class Pickler(pickle._Pickler):
    """The pickler written in Python, since that in C does not let sets be sorted."""

    def __init__(self, root: object = None) -> None:
        self._output = io.BytesIO()
        super().__init__(self._output, protocol=5)
        self.modules = Modules()
        self.source = Source()
        self._root = root
        self._state = State(self.modules, lambda function: self._is_copied(function.__globals__))
        self._cloudpickle = cloudpickle.Pickler(io.BytesIO(), protocol=5)
        self.dispatch_table = self._cloudpickle.dispatch_table
        self._strings: dict[str, str] = {}
        self._globals: dict[int, _Call] = {}
        self._codes: dict[int, bytes] = {}

    def dumps(self, value: object, name: str = "the function") -> bytes:
        self.dump(_Named(name, value))
        return self._output.getvalue()

    def save(self, value: Any, save_persistent_id: bool = True) -> None:
        if type(value) is _Named:
            return self._save_named(value)
        if type(value) is str:
            # A pickle shows which strings are one object, and that differs from run to run.
            value = self._strings.setdefault(value, value)
        super().save(value, save_persistent_id)  # type: ignore[misc]

    def _save_named(self, named: _Named) -> None:
        try:
            self.save(named.value)
        except Invalid:
            raise
        except Exception as error:
            raise Invalid(
                f"cannot store {named.name}: {error}. Make it inside the function, or pass what "
                "it takes to make it as a param"
            ) from error

    def save_global(self, value: Any, name: str | None = None) -> None:
        home = getattr(value, "__module__", None) or "builtins"
        if home in _SCRIPTS:
            raise pickle.PicklingError(f"{value!r} can only be found by running the script")
        self.modules.add(home)
        self._state.reach(value)
        super().save_global(value, name)  # type: ignore[misc]

    def reducer_override(self, value: Any) -> Any:
        kind = type(value)
        if kind is Surroundings:
            return _task.same, (self._surroundings(),)
        if kind is FunctionType:
            return self._function(value)
        if kind is CellType:
            return _cell(value)
        if kind is CodeType:
            return marshal.loads, (_bytecode.dump(value),)
        if kind in (set, frozenset):
            return kind, (sorted(value, key=_order),)
        if kind in _LOCKS:
            return _LOCKS[kind], ()
        if isinstance(value, ModuleType):
            return self._module(value)
        if isinstance(value, functools._lru_cache_wrapper) and self._is_by_value(value):
            return _task.cached, (value.__wrapped__, value.cache_parameters())
        if kind in (MethodType, BuiltinMethodType):
            # `from random import random` must not store the state of this process's generator.
            home = sys.modules.get(type(value.__self__).__module__)
            is_exported = home and vars(home).get(value.__name__) is value
            if is_exported and home is not builtins and _is_importable(vars(home)):
                return getattr, (home, value.__name__)
        if hasattr(kind, "_stored_as"):
            return _task.same, (value._stored_as(),)
        if kind.__module__ in ("regrow.client", "regrow.local"):
            raise pickle.PicklingError("a task has no client, and sees only its inputs")
        if kind.__name__ == "TypeVar" and kind in self.dispatch_table:
            return _without_class_id(self.dispatch_table[kind](value))
        return self._class(value) if isinstance(value, type) else NotImplemented

    def _surroundings(self) -> list[object]:
        if settings := self._state.new_settings():
            steps = [
                _Named(".".join([it.module, *it.path]), _Call(_task.restore, (*it,)))
                for it in settings
            ]
            return [*steps, Surroundings()]
        now, default = decimal.getcontext(), decimal.DefaultContext
        if (now.prec, now.rounding) == (default.prec, default.rounding):
            return []
        return [_Call(_task.round_decimals, (now.prec, now.rounding))]

    def _class(self, cls: type) -> Any:
        reduced = _without_class_id(self._cloudpickle.reducer_override(cls))
        if cls.__module__ != "__main__" or not isinstance(reduced, tuple):
            return reduced
        make, arguments, *rest = reduced
        names = self._globals_for(vars(sys.modules["__main__"]))
        is_global = vars(sys.modules["__main__"]).get(cls.__qualname__) is cls
        return (_task.published, (names, make, arguments), *rest) if is_global else reduced

    def _module(self, module: ModuleType) -> Reduced:
        if not _is_importable(vars(module)):
            raise pickle.PicklingError(f"a task cannot import the module {module.__name__}")
        self.modules.add(module.__name__)
        return _task.module, (module.__name__,)

    def _is_by_value(self, function: Any) -> bool:
        home = sys.modules.get(function.__module__)
        if not home or self._is_copied(vars(home)):
            return True
        found: object = home
        for part in function.__qualname__.split("."):
            found = getattr(found, part, None)
        return found is not function

    def _is_copied(self, names: dict[str, Any]) -> bool:
        """Whether the task gets a copy of those of these globals that are used, or imports them."""
        return names is getattr(self._root, "__globals__", None) or not _is_importable(names)

    def _function(self, function: FunctionType) -> Any:
        if not self._is_by_value(function):
            self.modules.add(function.__module__)
            self._state.reach(function)
            return NotImplemented
        code, names = function.__code__, function.__globals__
        if code is _DISPATCHER:
            cases = dict(vars(function)["registry"])
            return functools.singledispatch, (cases[object],), cases, None, None, _task.register
        self._state.reach(code)
        if id(code) not in self._codes:
            self._codes[id(code)] = _bytecode.dump(self.source.add(code, names))
        for statement in _bytecode.imports(code):
            self.modules.add_import(statement, names.get("__package__"))

        attributes = {name: getattr(function, name) for name in _ATTRIBUTES}
        attributes |= {"__kwdefaults__": function.__kwdefaults__, "__dict__": vars(function)}
        if attributes["__module__"] in _SCRIPTS:
            attributes["__module__"] = "__main__"
        # A library may read a helper's annotations. The recipe's would only cost imports.
        if function is not self._root:
            # Python 3.14 evaluates them only now.
            with contextlib.suppress(NameError):
                attributes["__annotations__"] = function.__annotations__
        steps, used = self._used_by(function)
        bare = (self._codes[id(code)], self._globals_for(names), function.__closure__)
        state = (steps, used, attributes)
        return _task.bare_function, bare, state, None, None, _task.fill_function

    def _used_by(self, function: FunctionType) -> tuple[list[object], dict[str, _Named]]:
        """What to do to the modules that it uses, and the globals to copy for it."""
        cells = zip(function.__code__.co_freevars, function.__closure__ or (), strict=True)
        closure = {name: value for name, cell in cells for value in _bytecode.contents(cell)}
        names = function.__globals__
        steps: list[object] = []
        used = {}
        for is_global, (name, *attributes) in _bytecode.dotted_names(function.__code__):
            value = (names if is_global else closure).get(name)
            if is_global and name in names and self._is_copied(names) and name not in _SET_FOR_TASK:
                used[name] = _Named(f"`{name}`, which {function.__qualname__} uses", value)
            steps += self._reach(value, attributes)
        return steps, used

    def _reach(self, value: object, attributes: list[str]) -> Iterator[object]:
        """What makes `value.a.b` the same in the task, when they are unpickled."""
        for attribute in attributes:
            if not isinstance(value, ModuleType) or not _is_importable(vars(value)):
                return
            value = getattr(value, attribute, NotImplemented)
            # Importing a package does not import its submodules.
            if isinstance(value, ModuleType) and value.__name__.endswith(f".{attribute}"):
                yield from [value] if _is_importable(vars(value)) else []

    def _globals_for(self, names: dict[str, Any]) -> _Call:
        name = str(names.get("__name__"))
        if not self._is_copied(names):
            self.modules.add(name)
            call = _Call(_task.globals_of, (name,))
        else:
            name = "__main__" if name in _SCRIPTS else name
            package = names.get("__package__") or None
            file = "/".join(["/program", *(package.split(".") if package else []), SOURCE_FILE])
            call = _Call(_task.fresh_globals, (name, package, file))
        return self._globals.setdefault(id(names), call)


def _is_importable(names: dict[str, Any]) -> bool:
    """Whether these are the globals of a module that can be imported by its name."""
    name = names.get("__name__")
    module = sys.modules.get(name) if isinstance(name, str) and name not in _SCRIPTS else None
    if module is None or getattr(module, "__dict__", None) is not names:
        return False
    # Native packages make submodules that have no spec.
    return names.get("__spec__") is not None or "." in str(name)


def _cell(cell: CellType) -> Reduced:
    named = [
        _Named("a variable of an enclosing function", value) for value in _bytecode.contents(cell)
    ]
    return _task.empty_cell, (), named or None, None, None, _task.fill_cell


def _order(item: object) -> tuple[str, str]:
    """A set's own order follows hashes and addresses, which differ from run to run."""
    if isinstance(item, frozenset):
        return "frozenset", repr(sorted(map(_order, item)))
    if isinstance(item, tuple):
        return "tuple", repr([_order(part) for part in item])
    return type(item).__name__, repr(item)


def _without_class_id(reduced: Any) -> Any:
    """cloudpickle gives each class a random id, by which to know it if it is sent twice."""
    if not isinstance(reduced, tuple):
        return reduced
    make, arguments, *rest = reduced
    is_id = _CLOUDPICKLE_CLASS_ID.fullmatch
    arguments = tuple(None if isinstance(it, str) and is_id(it) else it for it in arguments)
    if rest and isinstance(rest[0], tuple):
        rest[0][0].pop("__firstlineno__", None)
    return make, arguments, *rest
