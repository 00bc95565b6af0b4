"""Reads the files of a batch."""
import contextlib
import glob
import io
import os
import re
import signal
import stat
import sys
import time
from pathlib import Path

from ._servers import DeltaForgeError

# A process that is being started holds its parent's descriptors for a moment.
GRACE_SECONDS = 0.5

TABLE_LOGS = (
    "_delta_log", "_spark_metadata", ".hoodie", ".hoodie_partition_metadata", ".hoodie_partition_metadata.parquet")
ICEBERG_METADATA = re.compile(
    r"(v[0-9]+|[0-9]{5,}-[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12})(\.gz)?\.metadata\.json(\.gz)?")


def check_no_table_log_above(file: "str | os.PathLike[str]") -> None:
    """Refuses a file of a table that keeps superseded files beside its live ones, as Java's TableLogs does."""
    for folder in dict.fromkeys([*Path(os.path.abspath(file)).parents, *Path(os.path.realpath(file)).parents]):
        logs = [folder / name for name in TABLE_LOGS if os.path.exists(folder / name)]
        if folder.name == "data":
            with contextlib.suppress(OSError):
                logs += [it for it in folder.with_name("metadata").iterdir() if ICEBERG_METADATA.fullmatch(it.name)]
        if logs and folder.name:
            raise DeltaForgeError(
                "BAD_USAGE",
                f"{os.fspath(file)} belongs to a table whose log says which of its files count, as {logs[0]} shows. "
                "That log is not read, so deleted, replaced or uncommitted rows could come back. "
                "None of the batch was accepted. Write the table's rows to a plain folder, "
                "or submit only the files that count, with ignore_table_log=True.")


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

    def check_closed(self) -> None:
        """Refuses a file, but not a pipe, if Linux shows a process that has it open for writing."""
        if self.seekable() and self._has_writer():
            time.sleep(GRACE_SECONDS)
            if self._has_writer():
                raise DeltaForgeError(
                    "BAD_USAGE",
                    f"{self._path} is still open for writing. None of the batch was accepted. "
                    "Submit it once its producer has closed it.")

    def _gets_lease(self) -> bool:
        """Linux grants a read lease only on a file without writers. A refusal proves nothing, as for another's file."""
        if sys.platform != "linux":
            return False
        import fcntl
        try:
            # A writer that came during the lease would otherwise end this process by SIGIO.
            fcntl.fcntl(self, fcntl.F_SETSIG, signal.SIGURG)
            fcntl.fcntl(self, fcntl.F_SETLEASE, fcntl.F_RDLCK)
            fcntl.fcntl(self, fcntl.F_SETLEASE, fcntl.F_UNLCK)
        except OSError:
            return False
        return True

    def _has_writer(self) -> bool:
        if self._gets_lease():
            return False
        name = os.path.realpath(self._path)
        for descriptor in glob.iglob("/proc/[0-9]*/fd/*") if os.path.isfile(name) else ():
            with contextlib.suppress(OSError):
                if os.readlink(descriptor) == name and os.lstat(descriptor).st_mode & stat.S_IWUSR:
                    return True
        return False

    def _state(self) -> tuple[int, int]:
        status = os.fstat(self.fileno())
        return status.st_size, status.st_mtime_ns
