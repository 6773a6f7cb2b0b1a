"""Which modules are the user's own, and storing those with all of their own that they import."""

import functools
import importlib.util
import os
import sys
import sysconfig
import warnings
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from pathlib import Path
from types import CodeType, FunctionType

from . import _bytecode, _interpreter
from ._bytecode import Import

# The pickle of a class calls it, and workers need not have it.
_ALWAYS_STORED = ("cloudpickle",)


class Modules:
    """The modules of one recipe. The others are the interpreter's, or installed."""

    def __init__(self) -> None:
        self.files: dict[str, bytes] = {}
        """By their paths under /program."""
        self.origins: dict[str, str] = {}
        """Where each source file came from."""
        self.installed: set[str] = set()
        """The installed packages that are imported."""
        self._seen: set[str] = set()
        self._stored: set[str] = set()
        self._packages = _interpreter.package_folders()
        self._standard = [os.path.realpath(sysconfig.get_path("stdlib"))]

    def add(self, name: str) -> None:
        """Stores a module and the packages around it, if they are the user's."""
        parent, top = name.rpartition(".")[0], name.partition(".")[0]
        if name in self._seen or top in ("regrow", "__main__", ""):
            return
        self._seen.add(name)
        self.add(parent)
        spec = _find(name)
        if not spec or not spec.origin or not os.path.isfile(spec.origin):
            return
        folder = os.path.realpath(os.path.dirname(spec.origin))
        if top in _ALWAYS_STORED:
            self._store(name, spec, Path(spec.origin))
        elif _interpreter.is_within(folder, self._packages):
            self.installed.add(top)
        elif not _interpreter.is_within(folder, self._standard):
            self._store(name, spec, Path(spec.origin))

    def is_users(self, name: object) -> bool:
        """Whether it is one of the user's own that has been stored."""
        return name in self._stored and str(name).partition(".")[0] not in _ALWAYS_STORED

    def users(self) -> list[str]:
        return sorted(filter(self.is_users, self._stored))

    def add_import(self, statement: Import, package: str | None) -> None:
        """Stores what a statement in `package` would import."""
        try:
            name = importlib.util.resolve_name("." * statement.level + statement.module, package)
        except ImportError:
            return
        self.add(name)
        names = statement.names
        if names == ("*",):
            names = getattr(sys.modules.get(name), "__all__", ())
        for inner in names:
            self.add(f"{name}.{inner}")

    def _store(self, name: str, spec: ModuleSpec, origin: Path) -> None:
        self._stored.add(name)
        package = name if spec.submodule_search_locations else name.rpartition(".")[0]
        stem = "__init__" if spec.submodule_search_locations else name.rpartition(".")[2]
        folder = Path(*package.split("."))
        path = str(folder / (stem + "".join(origin.suffixes)))
        self.files[path] = source = origin.read_bytes()
        if origin.suffix != ".py":
            return
        self.origins[path] = str(origin)
        compiled, imports = compile_module(source, path)
        self.files[f"{folder / '__pycache__' / stem}.{sys.implementation.cache_tag}.pyc"] = compiled
        for statement in imports:
            self.add_import(statement, package)
        # Another loader, such as pytest's, may have rewritten the code.
        is_plain = type(spec.loader) is SourceFileLoader and not sys.flags.optimize
        if is_plain and self.is_users(name) and _is_edited(name, source, path):
            why = f"{origin} has changed since it was imported, and tasks will run the new code"
            warnings.warn(f"{why}; reload it or restart Python", RuntimeWarning, stacklevel=2)


def _is_edited(name: str, source: bytes, path: str) -> bool:
    """Whether a function of the module as it was imported is no longer in its file."""
    loaded = vars(sys.modules[name]) if name in sys.modules else {}
    functions = (it.__code__ for it in loaded.values() if type(it) is FunctionType)
    codes = {code for code in functions if code.co_filename == loaded.get("__file__")}
    return not codes <= set(_bytecode.nested(_compile(source, path)))


@functools.lru_cache(maxsize=1024)
def _compile(source: bytes, path: str) -> CodeType:
    return compile(source, f"/program/{path}", "exec", dont_inherit=True, optimize=0)


@functools.lru_cache(maxsize=1024)
def compile_module(source: bytes, path: str) -> tuple[bytes, list[Import]]:
    """Its .pyc file, without which every task would compile it, and what it imports."""
    code = _compile(source, path)
    return _bytecode.pyc(source, code), list(_bytecode.imports(code))


def _find(name: str) -> ModuleSpec | None:
    """Finds a module without running it, or the packages around it."""
    if name in sys.modules:
        return getattr(sys.modules[name], "__spec__", None)
    parent = name.rpartition(".")[0]
    if not parent:
        return importlib.util.find_spec(name)
    around = _find(parent)
    if not around or not around.submodule_search_locations:
        return None
    # By its last part alone, or a package without `__init__.py` would look for its parent module.
    return PathFinder.find_spec(name.rpartition(".")[2], list(around.submodule_search_locations))
