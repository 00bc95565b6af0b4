"""Reads the files of a batch."""
import contextlib
import errno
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
# The others refuse a lease for other reasons too.
EXACT_FILE_SYSTEMS = ("ext2", "ext3", "ext4", "xfs", "btrfs", "zfs", "f2fs", "tmpfs", "overlay")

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


class UnchangingFile(io.RawIOBase):
    """A file as it was when it had no writer. It gives no bytes once it has changed, so that a server never takes
    a part for the whole. It is open only during a read, since a batch may have any number of files."""

    def __init__(self, file: io.FileIO, path: str) -> None:
        # Unlike abspath, this keeps a ".." that follows a symbolic link.
        self._path = Path(path).absolute()
        self._first = _state_of(file)
        self._position = 0
        if _has_writer(file, path):
            time.sleep(GRACE_SECONDS)
            if _has_writer(file, path):
                raise DeltaForgeError(
                    "BAD_USAGE",
                    f"{path} is still open for writing. None of the batch was accepted. "
                    "Submit it once its producer has closed it.")

    def seek(self, offset: int, whence: int = io.SEEK_SET, /) -> int:
        self._position = offset + (0, self._position, self._first[0])[whence]
        return self._position

    def read(self, size: int | None = -1, /) -> bytes:
        left = self._first[0] - self._position
        if left <= 0:
            return b""
        with contextlib.suppress(FileNotFoundError), io.FileIO(self._path) as file:
            file.seek(self._position)
            data = file.read(left if size is None or size < 0 else min(size, left))
            if data and _state_of(file) == self._first:
                self._position += len(data)
                return data
        raise DeltaForgeError(
            "BAD_USAGE",
            f"{self._path} changed while it was read, so this try was not accepted. Repeat it once the file is whole.")


def _state_of(file: io.FileIO) -> tuple[int, int, int]:
    status = os.fstat(file.fileno())
    return status.st_size, status.st_mtime_ns, status.st_ino


def _has_writer(file: io.FileIO, path: str) -> bool:
    """Linux grants a read lease only on a file without writers. Where a refusal proves nothing, /proc is searched."""
    if sys.platform != "linux":
        return False
    import fcntl
    name = os.path.realpath(path)
    try:
        # A writer that came during the lease would otherwise end this process by SIGIO.
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_RDLCK)
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_UNLCK)
        return False
    except OSError as refusal:
        if refusal.errno == errno.EAGAIN and os.path.isfile(name) and _file_system_of(name) in EXACT_FILE_SYSTEMS:
            return True
    for descriptor in glob.iglob("/proc/[0-9]*/fd/*") if os.path.isfile(name) else ():
        with contextlib.suppress(OSError):
            if os.readlink(descriptor) == name and os.lstat(descriptor).st_mode & stat.S_IWUSR:
                return True
    return False


def _file_system_of(name: str) -> str:
    """Returns the type of the last mount above a file, or nothing if that is unknown."""
    with contextlib.suppress(OSError), open("/proc/self/mounts", errors="surrogateescape") as mounts:
        types = {line.split()[1].replace("\\040", " "): line.split()[2] for line in mounts}
        return next((types[str(folder)] for folder in (name, *Path(name).parents) if str(folder) in types), "")
    return ""
