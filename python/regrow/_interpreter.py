"""The folders that a task needs in order to run this interpreter, with its packages."""

import os
import site
import sys

_SYSTEM = ("/usr", "/bin", "/sbin", "/lib", "/lib32", "/lib64")


def is_within(path: str, folders: "list[str] | tuple[str, ...]") -> bool:
    return any(path == folder or path.startswith(folder.rstrip("/") + "/") for folder in folders)


def package_folders() -> list[str]:
    """Where installed packages are, in the order in which they are searched."""
    known = {os.path.realpath(it) for it in [*site.getsitepackages(), site.getusersitepackages()]}
    folders = dict.fromkeys(os.path.realpath(entry) for entry in sys.path if os.path.isdir(entry))
    names = ("site-packages", "dist-packages")
    return [it for it in folders if it in known or any(name in it.split("/") for name in names)]


def runtime() -> list[str]:
    """The folders, beside the system's, that hold this interpreter and its packages."""
    found: list[str] = []
    for folder in sorted(map(os.path.realpath, [sys.base_prefix, sys.prefix, *package_folders()])):
        if not is_within(folder, [*_SYSTEM, *found]):
            found.append(folder)
    return found
