"""Reads the files of a batch."""
import io
import os

from ._servers import DeltaForgeError


class UnchangingFile(io.FileIO):
    """Gives no more bytes once the file has changed, so that a server never takes a part for the whole."""

    def __init__(self, path: "str | os.PathLike[str]") -> None:
        super().__init__(path)
        self._path = os.fspath(path)
        self._first = self._state()

    def read(self, size: int | None = -1, /) -> bytes:
        if self.seekable() and 0 < self._first[0] == self.tell():
            return b""
        data = super().read(-1 if size is None else size)
        if data and self.seekable() and self._state() != self._first:
            raise DeltaForgeError(
                "BAD_USAGE",
                f"{self._path} changed while it was read, so this try was not accepted. "
                "Repeat it once the file is whole.")
        return data

    def _state(self) -> tuple[int, int]:
        status = os.fstat(self.fileno())
        return status.st_size, status.st_mtime_ns
