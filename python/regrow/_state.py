"""What the user's modules hold now, which a task that imports them afresh would not have.

`tuned.RATE = 7` in a script changes what `tuned.price()` gives. So the data that reachable code
names is set again in the task. What no such code names is left out, since it may be a secret.
"""

import functools
import os
import sys
from collections.abc import Callable, Iterator
from datetime import date, datetime, time, timedelta
from decimal import Decimal
from enum import Enum
from types import CodeType, FunctionType, MethodType, ModuleType, SimpleNamespace
from typing import Any, NamedTuple

from . import _bytecode
from ._modules import Modules

_SCALARS = (str, bytes, int, float, bool, type(None), date, datetime, time, timedelta, Decimal)
_TABLES = ("numpy", "pandas", "polars", "pyarrow")
_TABLE_NAMES = ("ndarray", "DataFrame", "Series", "Table")
_DEPTH_MAX = 16
# Deeper objects are seldom settings, and a graph of them has too many paths.
_OWNERS_MAX = 2


class Setting(NamedTuple):
    """`module.path[0].path[1]... = value`"""

    module: str
    path: tuple[str, ...]
    value: object
    is_whole: bool
    """Otherwise it is those items of a dict that are data."""


class State:
    """Follows names, not values: `RATE` anywhere in reachable code reaches every stored `RATE`."""

    def __init__(self, modules: Modules, is_stored_by_value: Callable[[Any], bool]) -> None:
        self._modules, self._is_by_value = modules, is_stored_by_value
        self._names: set[str] = set()
        self._reached: dict[int, object] = {}
        self._given: set[tuple[str, tuple[str, ...]]] = set()
        self._left: set[tuple[str, tuple[str, ...]]] = set()

    def reach(self, start: object) -> None:
        """Notes the names in all the user's code that a value can lead to."""
        pending = [start]
        while pending:
            value = pending.pop()
            if type(value) not in _SCALARS and id(value) not in self._reached:
                self._reached[id(value)] = value
                pending += self._inside(value)

    def _inside(self, value: Any) -> list[object]:
        if isinstance(value, CodeType):
            self._names.update(name for it in _bytecode.nested(value) for name in it.co_names)
            return []
        if isinstance(value, FunctionType):
            is_users = self._modules.is_users(value.__globals__.get("__name__"))
            cells = [it for cell in value.__closure__ or () for it in _bytecode.contents(cell)]
            if is_users:
                self._note_first_use(value)
            code = [value.__code__] if is_users else []
            return [*code, *cells, value.__defaults__, value.__kwdefaults__, vars(value)]
        if isinstance(value, dict):
            return list(value.values())
        if isinstance(value, list | tuple):
            return list(value)
        if isinstance(value, property):
            return [value.fget, value.fset]
        if isinstance(value, MethodType):
            return [value.__func__, value.__self__]
        if isinstance(value, functools.partial | functools.cached_property):
            return [value.func]
        if isinstance(value, staticmethod | classmethod | functools._lru_cache_wrapper):
            return [value.__wrapped__]
        if isinstance(value, type) and self._has_users_attributes(value):
            return [*vars(value).values(), *value.__bases__]
        if self._has_users_attributes(value) or hasattr(type(value), "_stored_as"):
            return [type(value), vars(value)]
        return []

    def _has_users_attributes(self, value: object) -> bool:
        kind = value if isinstance(value, type) else type(value)
        is_users = self._modules.is_users(kind.__module__) and not issubclass(kind, Enum)
        return (is_users or type(value) is SimpleNamespace) and hasattr(value, "__dict__")

    def new_settings(self) -> list[Setting]:
        """Those that were not given before. Storing them may lead to more."""
        found: list[Setting] = []
        known = -1
        while known != len(self._names):
            known = len(self._names)
            for name in self._modules.users():
                if module := sys.modules.get(name):
                    found += self._settings(module, (), module)
        return [it for it in found if (it.module, it.path) not in self._left]

    def _settings(
        self, module: ModuleType, path: tuple[str, ...], owner: object
    ) -> Iterator[Setting]:
        for name, value in sorted(vars(owner).items()):
            # An object's attributes are also read by code that is generated, or by `vars`.
            is_field = not isinstance(owner, ModuleType | type)
            if name.startswith("__") or not (is_field or name in self._names):
                continue
            self.reach(value)
            key, file = (module.__name__, (*path, name)), str(module.__file__)
            if key in self._given:
                continue
            if self._is_data(value, file):
                self._given.add(key)
                yield Setting(*key, value, is_whole=True)
            elif type(value) is dict:
                self._given.add(key)
                if part := dict(it for it in value.items() if self._is_data(it, file)):
                    yield Setting(*key, part, is_whole=False)
            elif len(path) < _OWNERS_MAX and self._has_users_attributes(value):
                yield from self._settings(module, (*path, name), value)

    def _note_first_use(self, function: FunctionType) -> None:
        """A flag that says that a connection has been made must not go without the connection."""
        names, assigned = function.__globals__, _bytecode.assigned_globals(function.__code__)
        if not all(self._is_data(names.get(it), str(names.get("__file__"))) for it in assigned):
            self._left.update((names["__name__"], (it,)) for it in assigned)

    def _is_data(self, value: Any, module_file: str, depth: int = _DEPTH_MAX) -> bool:
        kind = type(value)
        if kind is str and value.startswith("/"):
            # It may be made from `__file__`, which is elsewhere in the task.
            return os.path.commonpath([value, os.path.abspath(module_file)]) == "/"
        if kind in (list, tuple, set, frozenset, dict):
            items = [*value, *value.values()] if kind is dict else value
            return depth > 0 and all(self._is_data(it, module_file, depth - 1) for it in items)
        if kind is FunctionType:
            return self._is_by_value(value)
        is_table = kind.__module__.partition(".")[0] in _TABLES and kind.__name__ in _TABLE_NAMES
        return kind in _SCALARS or is_table or isinstance(value, Enum)
