"""`regrow://bucket/key` for fsspec, which finds this module by the package's entry point.

Nothing is cached: jobs add and remove files all the time, so every answer is the leader's.
"""

import atexit
import contextlib
import os
import shutil
import sys
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from glob import has_magic
from typing import Any, TypeVar

from fsspec.callbacks import DEFAULT_CALLBACK, Callback
from fsspec.compression import compr
from fsspec.config import apply_config
from fsspec.core import get_compression
from fsspec.spec import AbstractFileSystem
from fsspec.utils import isfilelike, stringify_path

from . import _native
from .client import Client
from .errors import Exists, Invalid, NotFound
from .reader import CHUNK_SIZE, Reader
from .recipes import LocalPath
from .writer import SPOOL_MAX, TextWriter, Writer

Info = dict[str, Any]
Item = TypeVar("Item")

_THREADS_MAX = 8
_COPY_BYTES = 4 << 20
_EXIT_GRACE_S = 0.1


class _OnePerCluster(type(AbstractFileSystem)):  # type: ignore[misc]
    """fsspec reuses and pickles a filesystem by its options, so they must say which cluster it is
    of: the default one changes, and a new cluster may take an old one's folder."""

    def __call__(cls, *config: LocalPath | None, **options: Any) -> Any:
        options = apply_config(cls, options)
        file = Client(*config[:1] or [options.get("config")]).config
        settled = {"config": str(file), "config_written_ns": file.stat().st_mtime_ns}
        return super().__call__(**options | settled)


class RegrowFileSystem(AbstractFileSystem, metaclass=_OnePerCluster):  # type: ignore[misc]
    """A cluster as a tree of buckets, folders and files. Its options are those of `regrow.Client`.

    A folder exists while it has a file, or from `mkdir` until it is removed. Writing to a path that
    exists raises `FileExistsError`, unless its bucket allows overwrites.
    """

    protocol = "regrow"

    def __init__(
        self,
        config: LocalPath | None = None,
        *,
        token: str | None = None,
        remote: bool = False,
        patience_s: float | None = None,
        spool_max: int = SPOOL_MAX,
        **options: Any,
    ) -> None:
        super().__init__(**options)
        self.client = Client(config, token=token, remote=remote, patience_s=patience_s)
        self._tree = _native.Tree(self.client._native)
        self._spool_max = spool_max

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        if isinstance(path, list):
            return [cls._strip_protocol(one) for one in path]
        return super()._strip_protocol(stringify_path(path)).lstrip("/")

    # Looking

    def info(self, path: str, **_: Any) -> Info:
        name = self._strip_protocol(path)
        if file := self._file_info(name):
            return file
        if self.isdir(name):
            return _info(name, None)
        raise NotFound(f"/{name} does not exist")

    def _file_info(self, name: str) -> Info | None:
        # Libraries probe with patterns and other text that no file could be called.
        with contextlib.suppress(Invalid):
            if facts := self._tree.entry(f"/{name}"):
                return _info(name, facts)
        return None

    # fsspec's own three say False on any error, which would pass an outage off as "no such file".

    def exists(self, path: str, **_: Any) -> bool:
        return self.isfile(path) or self.isdir(path)

    def isfile(self, path: str) -> bool:
        return self._file_info(self._strip_protocol(path)) is not None

    def isdir(self, path: str) -> bool:
        name = self._strip_protocol(path)
        try:
            if "/" in name:
                return self._tree.has_any(f"/{name}/")
            if name:
                self._tree.allows_overwrite(name)
            return True
        except (NotFound, Invalid):
            return False

    def ls(self, path: str, detail: bool = True, **_: Any) -> list[Any]:
        name = self._strip_protocol(path)
        found = self._children(name)
        if not found and (itself := self.info(name))["type"] == "file":
            found = [itself]
        return found if detail else [info["name"] for info in found]

    def _children(self, folder: str, start: str = "") -> list[Info]:
        if not folder:
            return [_info(name, None) for name in self._tree.buckets() if name.startswith(start)]
        lines = self._tree.browse(f"/{folder}/{start}", False)
        return [_info(key, facts) for key, facts in lines if key != f"/{folder}/"]

    def _below(self, folder: str, depth: int | None, start: str = "") -> Iterator[Info]:
        """What is in `folder` and begins with `start`, and what is below that. Unlike `walk`, it
        passes over no folder that cannot be listed."""
        if depth is not None or not folder:
            for child in self._children(folder, start):
                yield child
                if child["type"] == "directory" and depth != 1:
                    yield from self._below(child["name"], depth and depth - 1)
            return
        seen = {folder}
        for key, facts in self._tree.browse(f"/{folder}/{start}", True):
            parent = key[1:].rpartition("/")[0]
            while parent not in seen:
                seen.add(parent)
                yield _info(parent, None)
                parent = parent.rpartition("/")[0]
            if facts:
                yield _info(key, facts)

    def find(
        self,
        path: str,
        maxdepth: int | None = None,
        withdirs: bool = False,
        detail: bool = False,
        prefix: str = "",
        **_: Any,
    ) -> Any:
        if maxdepth is not None and maxdepth < 1:
            raise ValueError("maxdepth must be at least 1")
        name = self._strip_protocol(path)
        found = list(self._below(name, maxdepth, prefix))
        if not found and (file := self._file_info(name)):
            found = [file]
        elif name and (found or self.isdir(name)):
            found.append(_info(name, None))
        # A file goes after a folder of the same name, so that it is the one that is kept.
        found.sort(key=lambda info: (info["name"], info["type"]))
        named = {info["name"]: info for info in found if withdirs or info["type"] == "file"}
        return named if detail else list(named)

    def glob(self, path: str, maxdepth: int | None = None, **options: Any) -> Any:
        """Lists only the names that begin as the pattern does."""
        parts = self._strip_protocol(path).split("/")
        wild = next((part for part in parts if has_magic(part)), "")
        start = wild[: min(map((wild + "*?[").index, "*?["))]
        return super().glob(path, maxdepth, **{"prefix": start, **options})

    def du(self, path: str, total: bool = True, maxdepth: int | None = None, **options: Any) -> Any:
        found = self.find(path, maxdepth, detail=True, **options)
        sizes = {name: info["size"] for name, info in found.items()}
        return sum(sizes.values()) if total else sizes

    def modified(self, path: str) -> datetime:
        """When a file was saved. Regrowing it changes nothing."""
        return datetime.fromtimestamp(self._of_file(path)["mtime"], UTC)

    created = modified

    def ukey(self, path: str) -> str:
        """The digest of a file's bytes."""
        return str(self._of_file(path)["digest"])

    def checksum(self, path: str) -> int:
        return int(self.ukey(path), 16)

    def _of_file(self, path: str) -> Info:
        info = self.info(path)
        if info["type"] != "file":
            raise IsADirectoryError(f"/{info['name']} is a folder")
        return info

    # Reading and writing

    def open(
        self,
        path: str,
        mode: str = "rb",
        block_size: int | None = None,
        cache_options: Any = None,
        compression: str | None = None,
        **options: Any,
    ) -> Any:
        if "r" in mode:
            return super().open(path, mode, block_size, cache_options, compression, **options)
        # fsspec's wrappers would save a text that had failed, and never save what they compressed.
        text = {
            key: options.pop(key) for key in ("encoding", "errors", "newline") if key in options
        }
        encoder = compr[get_compression(stringify_path(path), compression)] if compression else None
        writer = super().open(path, mode.strip("tb") + "b", **options)
        if encoder:
            writer._compress_with(lambda sink: encoder(sink, mode="w"))
        return writer if "b" in mode else TextWriter(writer, **text)

    def _open(
        self,
        path: str,
        mode: str = "rb",
        block_size: int | None = None,
        autocommit: bool = True,
        **_: Any,
    ) -> Reader | Writer:
        path = "/" + self._strip_protocol(path)
        if mode in ("wb", "xb"):
            exclusive, spool_max = mode == "xb", self._spool_max
            return Writer(
                self.client, path, exclusive=exclusive, autocommit=autocommit, spool_max=spool_max
            )
        if mode != "rb":
            raise NotImplementedError(f"cannot open {path} as {mode!r}: files never change")
        buffer_size = block_size if isinstance(block_size, int) and block_size > 0 else CHUNK_SIZE
        try:
            return Reader(self.client, path, buffer_size)
        except Invalid as flaw:
            raise NotFound(str(flaw)) from None

    def cat_file(
        self, path: str, start: int | None = None, end: int | None = None, **_: Any
    ) -> bytes:
        with self.open(path) as file:
            return _bytes_of(file, start, end)

    def cat_ranges(
        self,
        paths: list[str],
        starts: Any,
        ends: Any,
        max_gap: int | None = None,
        on_error: str = "return",
        **_: Any,
    ) -> list[Any]:
        """Each path is opened once, so all its ranges are of one file."""
        if not isinstance(paths, list):
            raise TypeError("paths must be a list")
        starts = starts if isinstance(starts, Iterable) else [starts] * len(paths)
        ends = ends if isinstance(ends, Iterable) else [ends] * len(paths)
        wanted: dict[str, list[tuple[int, Any, Any]]] = {}
        for at, (path, start, end) in enumerate(zip(paths, starts, ends, strict=True)):
            wanted.setdefault(self._strip_protocol(path), []).append((at, start, end))
        pieces: list[Any] = [None] * len(paths)

        def read(name: str) -> None:
            try:
                with self.open(name) as file:
                    for at, start, end in wanted[name]:
                        pieces[at] = _bytes_of(file, start, end)
            except OSError as error:
                if on_error != "return":
                    raise
                for at, _start, _end in wanted[name]:
                    pieces[at] = error

        _for_each(read, list(wanted))
        return pieces

    def pipe_file(self, path: str, value: Any, mode: str = "overwrite", **_: Any) -> None:
        with self.open(path, "xb" if mode == "create" else "wb") as file:
            file.write(value)

    def touch(self, path: str, truncate: bool = True, **_: Any) -> None:
        if truncate or not self.isfile(path):
            self.pipe_file(path, b"", "overwrite" if truncate else "create")

    def put_file(
        self,
        lpath: LocalPath,
        rpath: str,
        callback: Callback = DEFAULT_CALLBACK,
        mode: str = "overwrite",
        **_: Any,
    ) -> None:
        if os.path.isdir(lpath):
            return self.makedirs(rpath, exist_ok=True)
        callback.set_size(size := os.path.getsize(lpath))
        if mode == "create" or self._intrans:
            with (
                open(lpath, "rb") as local,
                self.open(rpath, "xb" if mode == "create" else "wb") as file,
            ):
                shutil.copyfileobj(local, file, _COPY_BYTES)
        else:
            self.client.put("/" + self._strip_protocol(rpath), lpath)
        callback.relative_update(size)

    def get_file(
        self, rpath: str, lpath: Any = None, callback: Callback = DEFAULT_CALLBACK, **options: Any
    ) -> None:
        """The local file ends up whole, or as it was."""
        if isfilelike(lpath) or options.get("outfile") is not None:
            super().get_file(rpath, lpath, callback, **options)
        elif (info := self.info(rpath))["type"] == "directory":
            os.makedirs(lpath, exist_ok=True)
        else:
            os.makedirs(os.path.dirname(os.path.abspath(lpath)), exist_ok=True)
            callback.set_size(info["size"])
            callback.relative_update(self.client.get("/" + info["name"], lpath))

    def cp_file(self, path1: str, path2: str, **_: Any) -> None:
        """The copy is an upload, so it has no lineage."""
        try:
            source = self.open(path1)
        except NotFound:
            if not self.isdir(path1):
                raise
            return self.makedirs(path2, exist_ok=True)
        with source, self.open(path2, "wb") as copy:
            while piece := source.read_buffer(_COPY_BYTES):
                copy.write(piece)

    def mv(
        self, path1: Any, path2: Any, recursive: bool = False, maxdepth: int | None = None, **_: Any
    ) -> None:
        """Copies, and then removes what was copied: not what has come since, or lies too deep."""
        if self._strip_protocol(path1) == self._strip_protocol(path2):
            return
        if self._intrans:
            raise NotImplementedError("a move in a transaction would lose its files if that failed")
        plan = _Plan(self)
        plan.copy(path1, path2, recursive=recursive, maxdepth=maxdepth, on_error="raise")
        if not plan.moves and not recursive and self.isdir(path1):
            raise IsADirectoryError(f"{path1} is a folder; move it with recursive=True")
        moves = [(source, target) for source, target in plan.moves if source != target]
        files = [(source, target) for source, target in moves if self.isfile(source)]
        taken = {source for source, _ in files} | {it for it, to in plan.moves if it == to}
        for source, target in files:
            if target in taken:
                raise Invalid(
                    f"cannot move /{source}: a file of this move would be lost at /{target}"
                )
            taken.add(target)
        for source, target in moves:
            self.cp_file(source, target)
        left = {source for source, _ in moves} - {target for _, target in plan.moves}
        _for_each(self._remove_if_there, sorted(left))

    # Folders, buckets and removal

    def mkdir(
        self,
        path: str,
        create_parents: bool = True,
        allow_overwrite: bool | None = None,
        **_: Any,
    ) -> None:
        """Keeps a folder or a bucket in being while it is empty. Writing needs neither.

        With `allow_overwrite`, it says whether writing to a path of this bucket that exists points
        the path at the new file.
        """
        name = self._strip_protocol(path)
        if allow_overwrite is not None:
            self._tree.set_bucket(name, allow_overwrite)
        elif self.isfile(name):
            raise Exists(f"/{name} is a file")
        elif "/" in name:
            self._tree.mark_folder(f"/{name}", True)
        elif not self.isdir(name):
            self._tree.set_bucket(name, None)

    def makedirs(self, path: str, exist_ok: bool = False) -> None:
        if not exist_ok and self.isdir(path):
            raise Exists(f"/{self._strip_protocol(path)} already exists")
        self.mkdir(path)

    def rmdir(self, path: str) -> None:
        name = self._strip_protocol(path)
        if self.ls(name):
            raise OSError(f"/{name} is not an empty folder; use rm with recursive=True")
        if "/" in name:
            self._tree.mark_folder(f"/{name}", False)
        else:
            self._tree.remove_bucket(name)

    def rm_file(self, path: str) -> None:
        name = self._strip_protocol(path)
        try:
            self.client.rm(f"/{name}")
        except (NotFound, Invalid):
            self._of_file(name)
            raise

    def rm(self, path: Any, recursive: bool = False, maxdepth: int | None = None) -> None:
        """A bucket that was created stays, with its settings, until `rmdir`."""
        if not recursive:
            _for_each(self.rm_file, self._matching(path, maxdepth))
        elif maxdepth is not None:
            _for_each(self._remove_if_there, self.expand_path(path, True, maxdepth))
        else:
            # All are looked up first, since a folder goes with its last file.
            found = [self.info(name) for name in self._matching(path, None)]
            _for_each(self._remove_if_there, [it["name"] for it in found if it["type"] == "file"])
            for folder in (it["name"] for it in found if it["type"] == "directory"):
                self.client.rm(f"/{folder}", recursive=True)

    def _matching(self, path: Any, maxdepth: int | None) -> list[str]:
        """As `expand_path`, but a name that exists is not taken for a pattern: removing `a[1]` must
        not remove `a1`."""
        names: set[str] = set()
        for name in self._strip_protocol(list(path) if isinstance(path, list | tuple) else [path]):
            is_pattern = has_magic(name) and not self.exists(name)
            names.update(self.expand_path(name, maxdepth=maxdepth) if is_pattern else [name])
        return sorted(names)

    def _remove_if_there(self, name: str) -> None:
        """Removes a file, or a folder's marker."""
        if "/" in name:
            try:
                self.client.rm(f"/{name}")
            except NotFound:
                self._tree.mark_folder(f"/{name}", False)


class _Plan:
    """Runs fsspec's own `copy`, only to learn what it would copy where."""

    copy = AbstractFileSystem.copy

    def __init__(self, files: RegrowFileSystem) -> None:
        self._files = files
        self.expand_path, self.isdir = files.expand_path, files.isdir
        self.moves: dict[tuple[str, str], None] = {}

    def cp_file(self, path1: str, path2: str) -> None:
        source, target = self._files._strip_protocol([path1, path2])
        self.moves[source, target] = None


def _info(key: str, facts: tuple[int, str, float] | None) -> Info:
    if facts is None:
        return {"name": key.strip("/"), "size": 0, "type": "directory"}
    size, digest, saved = facts
    return {"name": key.strip("/"), "size": size, "type": "file", "digest": digest, "mtime": saved}


def _bytes_of(file: Reader, start: int | None, end: int | None) -> bytes:
    start, end, _ = slice(start, end).indices(file.size)
    return file._cursor.file.read(start, end)


def _for_each(work: Callable[[Item], object], items: list[Item]) -> None:
    if len(items) <= 1:
        for item in items:
            work(item)
    else:
        with ThreadPoolExecutor(_THREADS_MAX) as threads:
            list(threads.map(work, items))


@atexit.register
def _let_pyarrow_finish() -> None:
    """Its threads let go of Python's files just after a read returns, and abort the process if the
    interpreter has begun to end by then. There is nothing of theirs to wait on."""
    if "pyarrow.fs" in sys.modules:
        time.sleep(_EXIT_GRACE_S)
