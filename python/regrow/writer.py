"""Open files for writing, which are saved by `close` and by nothing else."""

import contextlib
import io
import os
import sys
import threading
import traceback
import warnings
from collections.abc import Callable
from typing import IO, TYPE_CHECKING, Any

from . import _native
from .errors import Exists, Unauthorized

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer

    from .client import Client

SPOOL_MAX = 1 << 30
"""A file waits in `TMPDIR` up to this size. A larger one is sent as it is written."""

_WRAPPERS = ("fsspec.", "pandas.", "pyarrow.")


class Writer(io.BufferedIOBase):
    """A new file, which appears whole when it is closed. Nothing is saved if a write fails, if its
    `with` ends in an exception, or if it is dropped without being closed."""

    mode = "wb"

    def __init__(
        self,
        client: "Client",
        path: str,
        *,
        exclusive: bool = False,
        autocommit: bool = True,
        spool_max: int = SPOOL_MAX,
    ) -> None:
        """Without `autocommit`, `close` leaves it to `commit` or `discard`, as fsspec expects."""
        self.path = path
        self._draft: _native.Draft | None = None
        self._autocommit = autocommit
        self._size = 0
        self._owner = os.getpid()
        self._lock = threading.RLock()
        self._encoder: IO[bytes] | None = None
        # Only to fail early: the leader decides at the commit. A token may write and not read.
        tree = _native.Tree(client._native)
        with contextlib.suppress(Unauthorized):
            if tree.entry(path) and (exclusive or not tree.allows_overwrite(path.split("/")[1])):
                raise Exists(
                    f"{path} already exists; remove it first, choose another path, "
                    "or use a bucket that allows overwrites"
                )
        self._draft = _native.Draft(client._native, path, exclusive, spool_max)

    def writable(self) -> bool:
        return True

    def tell(self) -> int:
        return self._size

    def write(self, data: "ReadableBuffer", /) -> int:
        with self._lock:
            if self.closed or self._draft is None:
                raise ValueError(f"cannot write to {self.path}: it is closed")
            view = memoryview(data)
            if view.nbytes:
                view = view.cast("B") if view.c_contiguous else memoryview(view.tobytes())
                (self._encoder or self._draft).write(view)
            self._size += view.nbytes
            return view.nbytes

    def close(self) -> None:
        """Saves the file, which is durable when this returns."""
        with self._lock:
            super().close()
            if _a_wrapper_is_failing():
                self.discard()
            elif self._autocommit:
                self.commit()

    def commit(self) -> None:
        """Closes it and saves it, unless that has been tried or it has been discarded."""
        with self._lock:
            try:
                if self._draft is not None:
                    if self._encoder:
                        self._encoder.close()
                    self._draft.save()
            finally:
                self.discard()

    def discard(self) -> None:
        """Closes it and saves nothing."""
        with self._lock:
            super().close()
            draft, self._draft = self._draft, None
            if draft is not None:
                draft.discard()
                if self._encoder:
                    with contextlib.suppress(OSError):
                        self._encoder.close()

    def _compress_with(self, encoder: Callable[[Any], IO[bytes]]) -> None:
        """Most encoders leave their file open, so one that wrapped a writer would save nothing."""
        assert self._draft is not None
        self._encoder = encoder(_Sink(self._draft))

    def __exit__(self, failure: type[BaseException] | None, *_: object) -> None:
        self.discard() if failure else self.close()

    def __del__(self) -> None:
        if getattr(self, "_draft", None) is not None and self._owner == os.getpid():
            self.discard()
            why = f"{self.path} was not saved, since it was never closed"
            warnings.warn(why, RuntimeWarning, stacklevel=2)

    def __repr__(self) -> str:
        return f"<regrow.Writer of {self.path}>"


class TextWriter(io.TextIOWrapper):
    """Text for a `Writer`. A plain wrapper would close it, and so save it, however it ended."""

    def __init__(self, writer: Writer, **options: Any) -> None:
        self._writer = writer
        # A transaction commits the writer, and knows nothing of text that waits here.
        options["write_through"] = not writer._autocommit
        super().__init__(writer, **options)  # type: ignore[arg-type]

    def close(self) -> None:
        if not self.closed:
            with self._writer:
                self.flush()

    def __exit__(self, failure: type[BaseException] | None, *_: object) -> None:
        self._writer.discard() if failure else self.close()

    def __del__(self) -> None:
        """The writer warns as it goes."""


class _Sink(io.RawIOBase):
    """A draft, as an encoder expects its file to be."""

    def __init__(self, draft: _native.Draft) -> None:
        self._draft = draft
        self._size = 0

    def writable(self) -> bool:
        return True

    def tell(self) -> int:
        return self._size

    def write(self, data: "ReadableBuffer", /) -> int:
        view = memoryview(data).cast("B")
        self._draft.write(view)
        self._size += len(view)
        return len(view)


def _a_wrapper_is_failing() -> bool:
    """Whether the caller is a library's `with` that an exception is ending. These close their file
    as if it were whole. A `close` in someone's `except` or `finally` is meant, and is not this."""
    if (failure := sys.exception()) is None:
        return False
    for frame, _ in traceback.walk_stack(sys._getframe()):
        module = frame.f_globals.get("__name__", "")
        if frame.f_code.co_name == "__exit__" and module.startswith(_WRAPPERS):
            given = [it if isinstance(it, tuple) else (it,) for it in frame.f_locals.values()]
            return any(argument is failure for arguments in given for argument in arguments)
    return False
