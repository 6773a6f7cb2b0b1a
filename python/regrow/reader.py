"""Open files for reading, each bound to one file for as long as it lasts."""

import io
from typing import TYPE_CHECKING, Any

from . import _native

if TYPE_CHECKING:
    from _typeshed import WriteableBuffer

    from .client import Client

CHUNK_SIZE = 256 << 10
"""Bytes are fetched and verified in whole chunks of this size."""


class Reader(io.BufferedIOBase):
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
        self._cursor = cursor = _native.Cursor(file, buffer_size)
        self._origin = (client, path, buffer_size)
        # No Python code may come between a thread's `seek` and its `read`: see cursor.rs.
        vars(self).update(seek=cursor.seek, tell=cursor.tell, read=cursor.read)
        vars(self).update(read1=cursor.read, readline=cursor.readline)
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

    def read_buffer(self, size: int | None = -1, /) -> memoryview:
        """As `read`, but with no copy of a local worker's memory. pyarrow prefers it to `read`."""
        return memoryview(self._cursor.read_buffer(size))

    def readinto(self, target: "WriteableBuffer", /) -> int:
        view = memoryview(target)
        return self._cursor.read_into(view.cast("B")) if view.nbytes else 0

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def close(self) -> None:
        """Lets go of the worker's memory, except for the views of it that were handed out."""
        self._cursor.close()
        super().close()

    def __del__(self) -> None:
        """Does not close it: in `open(path).read()`, the method outlives this object."""

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self), (*self._origin, self._cursor.file.identity), self.tell() or None

    def __reduce_ex__(self, protocol: object) -> tuple[Any, ...]:
        return self.__reduce__()

    def __setstate__(self, position: int) -> None:
        self.seek(position)

    def __repr__(self) -> str:
        return f"<regrow.Reader of {self.path}>"
