"""Open files for reading, each bound to one file for as long as it lasts."""

import io
import os
from typing import TYPE_CHECKING, Any

from . import _native

if TYPE_CHECKING:
    from _typeshed import WriteableBuffer

    from .client import Client

CHUNK_SIZE = 256 << 10
"""Bytes are fetched and verified in whole chunks of this size."""


class _Cursor(io.RawIOBase):
    """A position in a file. Once it is closed it holds no mapping."""

    _file: _native.File | None = None

    def __init__(self, file: _native.File) -> None:
        self._file = file
        self._position = 0

    @property
    def file(self) -> _native.File:
        if self._file is None:
            raise ValueError("I/O operation on closed file")
        return self._file

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET, /) -> int:
        origins = {os.SEEK_SET: 0, os.SEEK_CUR: self._position, os.SEEK_END: self.file.size}
        if whence not in origins or origins[whence] + offset < 0:
            raise ValueError(f"cannot seek by {offset} with whence {whence}")
        self._position = origins[whence] + offset
        return self._position

    def readinto(self, target: "WriteableBuffer", /) -> int:
        view = memoryview(target).cast("B")
        # Stopping at a chunk's end spares the next read from fetching that chunk again.
        to_last_end = len(view) - (self._position + len(view)) % CHUNK_SIZE
        count = self.file.read_into(self._position, view[:to_last_end] if to_last_end > 0 else view)
        self._position += count
        return count

    def readall(self) -> bytes:
        rest = self.file.read(self._position, self.file.size)
        self._position += len(rest)
        return rest

    def close(self) -> None:
        self._file = None
        super().close()


class Reader(io.BufferedReader):
    """A file that `Client.open` opened. It gives that file's bytes or raises, whatever its path
    comes to name. It can be pickled, and used after a `fork`."""

    mode = "rb"

    def __init__(
        self,
        client: "Client",
        path: str,
        buffer_size: int = CHUNK_SIZE,
        identity: str | None = None,
    ) -> None:
        file = _native.File(client._native, path, identity)
        self._cursor = _Cursor(file)
        self._origin = (client, path, buffer_size)
        super().__init__(self._cursor, max(1, min(buffer_size, file.size)))
        self.path = path
        """The path that it was opened by."""
        self.id = file.id
        self.size = file.size
        self.digest = file.digest

    @property
    def is_mapped(self) -> bool:
        """Whether it reads the memory of a worker on this machine."""
        return self._cursor.file.is_mapped

    def read_range(self, start: int | None = None, end: int | None = None) -> memoryview:
        """The bytes `[start:end]`, as `Client.read` gives them. The position does not move."""
        start, end, _ = slice(start, end).indices(self.size)
        return memoryview(self._cursor.file.buffer(start, end))

    def read_buffer(self, size: int | None = -1, /) -> memoryview | bytes:
        """As `read`, but without a copy where that is worth it. pyarrow prefers it to `read`."""
        if size is not None and 0 <= size < CHUNK_SIZE and not self.is_mapped:
            return self.read(size)
        start = self.tell()
        view = self.read_range(start, None if size is None or size < 0 else start + size)
        self.seek(start + len(view))
        return view

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self), (*self._origin, self._cursor.file.identity), self.tell() or None

    def __reduce_ex__(self, protocol: object) -> tuple[Any, ...]:
        return self.__reduce__()

    def __setstate__(self, position: int) -> None:
        self.seek(position)

    def __repr__(self) -> str:
        return f"<regrow.Reader of {self.path}>"
