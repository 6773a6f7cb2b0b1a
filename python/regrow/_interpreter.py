"""Which interpreter runs a recipe's tasks, and the folders that they need for it."""

import functools
import os
import site
import sys
import tomllib
from collections.abc import Collection, Iterable
from pathlib import Path
from typing import NamedTuple

from .errors import Invalid

_SYSTEM = ("/usr", "/bin", "/sbin", "/lib", "/lib32", "/lib64")
_PACKAGE_FOLDER_NAMES = {"site-packages", "dist-packages"}


class Interpreter(NamedTuple):
    """Its part of a recipe."""

    command: list[str]
    environment: dict[str, str]
    runtime: list[str]


def is_within(path: str, folders: Iterable[str]) -> bool:
    return any(path == folder or path.startswith(folder.rstrip("/") + "/") for folder in folders)


def package_folders() -> list[str]:
    """Where installed packages are, in the order in which they are searched."""
    return list(_package_folders(tuple(sys.path)))


@functools.lru_cache(maxsize=1)
def _package_folders(search: tuple[str, ...]) -> list[str]:
    known = {os.path.realpath(it) for it in [*site.getsitepackages(), site.getusersitepackages()]}
    # As made by `pip install --target`. The script's own folder is never taken for one.
    known |= {os.path.realpath(it) for it in search[1:] if it and any(Path(it).glob("*.dist-info"))}
    folders = dict.fromkeys(os.path.realpath(it) for it in search if it and os.path.isdir(it))
    return [it for it in folders if it in known or _PACKAGE_FOLDER_NAMES & {*it.split("/")}]


def runtime() -> list[str]:
    """The folders, beside the system's, that hold this interpreter and its packages."""
    return _outermost(map(os.path.realpath, [sys.base_prefix, *package_folders()]))


def _outermost(folders: Iterable[str]) -> list[str]:
    found: list[str] = []
    for folder in sorted(folders):
        if not is_within(folder, [*_SYSTEM, *found]):
            found.append(folder)
    return found


def allowed_runtime(cluster_dir: Path | None) -> list[str] | None:
    """The folders that a cluster's workers allow, if `regrow up` started it on this machine."""
    try:
        plan = cluster_dir and tomllib.loads((cluster_dir / "cluster.toml").read_text())
        return plan["options"]["runtime"] if plan else None
    except (OSError, KeyError, tomllib.TOMLDecodeError):
        return None


def choose(allowed: list[str] | None, imported: Collection[str]) -> Interpreter:
    """This interpreter and its packages.

    Where the workers are known not to allow them, a function that has `imported` no package can do
    without them, or with the system's Python of this version.
    """
    # Not a virtual environment's own, so that tasks need see no more of that than its packages.
    executable = os.path.realpath(getattr(sys, "_base_executable", sys.executable))
    needed = runtime()
    if allowed is None or all(is_within(folder, allowed) for folder in needed):
        packages = {"REGROW_PACKAGES": ":".join(package_folders())}
        return Interpreter([executable, "-SB"], packages, needed)
    if not imported:
        base = _outermost([os.path.realpath(sys.base_prefix)])
        if all(is_within(it, allowed) for it in base):
            return Interpreter([executable, "-SB"], {}, base)
        if os.path.isfile(system := "/usr/bin/python{}.{}".format(*sys.version_info)):
            return Interpreter([system, "-SB"], {}, [])
    missing = ", ".join(folder for folder in needed if not is_within(folder, allowed))
    what = ", ".join(sorted(imported)) or "this Python"
    raise Invalid(f"the cluster's tasks may not see {missing}, for {what}. {remedy(needed)}")


def named(executable: str) -> Interpreter:
    """An interpreter on the workers, which finds its own packages. It need not exist here."""
    prefixes = [str(Path(it).parents[1]) for it in (executable, os.path.realpath(executable))]
    return Interpreter([executable, "-sB"], {}, _outermost(set(prefixes) - {"/"}))


def for_local_cluster() -> list[str]:
    """What its workers allow: also the rest of a virtual environment, for recipes that name it."""
    return _outermost([*runtime(), os.path.realpath(sys.prefix)])


def remedy(folders: list[str]) -> str:
    flags = " ".join(f"--runtime {folder}" for folder in folders)
    return (
        f"Use `regrow.local_cluster()`, or give `{flags}` to each `regrow worker`, or to "
        "`regrow up` with a new --dir"
    )
