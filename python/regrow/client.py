"""The client of one cluster, and which client is the default."""

import os
from pathlib import Path
from typing import Any, Literal, overload

from . import _native
from .errors import NotFound
from .jobs import Job
from .reader import Reader
from .recipes import LocalPath, Stage
from .views import Entry, FileInfo, LineageStage, Status
from .writer import Writer


class Client:
    """A client of one cluster. It can be shared by threads, pickled, and used after a `fork`.

    Args:
        config: A client.toml, or its folder. By default it is the one that `REGROW_CONFIG` names,
            or else that of the cluster which this user last started with `regrow up`.
        token: A token to present instead of the one in the config's `token_file`.
        remote: Read over the network even from a worker on this machine.
        patience_s: How long to wait for a leader or a rebuild before raising `TryAgain`. By default
            it is a minute for a leader, and an hour for a rebuild.
    """

    def __init__(
        self,
        config: LocalPath | None = None,
        *,
        token: str | None = None,
        remote: bool = False,
        patience_s: float | None = None,
    ) -> None:
        self._native = _native.Client(config, token, remote, patience_s)
        self._options: dict[str, Any] = {"token": token, "remote": remote, "patience_s": patience_s}

    @property
    def config(self) -> Path:
        """Its client.toml."""
        return self._native.config_file

    def put(self, path: str, data: bytes | bytearray | memoryview | LocalPath) -> FileInfo:
        """Saves bytes, or the local file that a `str` or `Path` names, as a new file.

        It has no recipe, so it is durable before this returns, at durable storage's speed.
        """
        if isinstance(data, str | os.PathLike):
            if not os.path.exists(data):
                raise NotFound(f"there is no local file {data!r:.200}; to save text, pass bytes")
            return FileInfo(**self._native.put_file(path, data))
        # A copy, since another thread could change anything but `bytes` during the upload.
        whole = data if isinstance(data, bytes) else memoryview(data).tobytes()
        return FileInfo(**self._native.put_bytes(path, whole))

    def read(self, path: str, start: int | None = None, end: int | None = None) -> memoryview:
        """A file's verified bytes, or their `[start:end]`, read-only. A lost file is regrown first.

        If a worker on this machine holds the file, they are that worker's memory, which
        `numpy.frombuffer` and `pyarrow.py_buffer` use without a copy. They stay the same whatever
        becomes of the file or the worker, and take up its memory until the last view is gone.
        """
        file = _native.File(self._native, path)
        start, end, _ = slice(start, end).indices(file.size)
        return memoryview(file.buffer(start, end))

    @overload
    def open(self, path: str, mode: Literal["rb"] = "rb") -> Reader: ...
    @overload
    def open(self, path: str, mode: Literal["wb", "xb"]) -> Writer: ...
    def open(self, path: str, mode: str = "rb") -> Reader | Writer:
        """Opens a file to read, or a new one to write in bounded memory, which `close` saves.

        With "xb" it replaces no file, even in a bucket that allows overwrites.
        """
        if mode not in ("rb", "wb", "xb"):
            raise ValueError(f'cannot open {path} as {mode!r}; use "rb", "wb" or "xb"')
        return Reader(self, path) if mode == "rb" else Writer(self, path, exclusive=mode == "xb")

    def get(self, path: str, local: LocalPath) -> int:
        """Copies a file to `local`, which then holds all of it or what it held before."""
        return self._native.get(path, local)

    def stat(self, path: str) -> FileInfo:
        """Describes a file."""
        return FileInfo(**self._native.stat(path))

    def ls(self, prefix: str = "/") -> list[Entry]:
        """The files whose paths start with `prefix`, in order."""
        return [Entry(*entry) for entry in self._native.list(prefix)]

    def rm(self, path: str, *, recursive: bool = False) -> None:
        """Removes a path, or all in a folder. Files that were made from them can still regrow."""
        if recursive:
            self._native.remove_prefix(path.rstrip("/") + "/" if path else path)
        else:
            self._native.remove(path)

    def lineage(self, path: str) -> list[LineageStage]:
        """The stage that made a file, and then its ancestors, up to durable files."""
        return [LineageStage(**stage) for stage in self._native.lineage(path)]

    def status(self) -> Status:
        """Describes the cluster."""
        return Status._of(self._native.status())

    def submit(self, *stages: Stage, name: str | None = None) -> Job:
        """Starts a job of these stages and all the stages that they read."""
        return Job._submit(self, stages, name)

    def job(self, id: int) -> Job:
        """A job that was submitted earlier, by anyone."""
        return Job(self, id)

    def __reduce__(self) -> tuple[Any, ...]:
        return _unpickle, (self.config, self._options)

    def __repr__(self) -> str:
        return f"<regrow.{type(self).__name__} of {self.config}>"


def _unpickle(config: Path, options: dict[str, Any]) -> Client:
    return Client(config, **options)
