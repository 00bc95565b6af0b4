#!/usr/bin/env python3
"""Prints a line of CSV five times a second: how much each of this machine's counters has grown since the line before.

Times are in hundredths of a second, and sizes in KiB. `workers` is the CPU time of ingest processes and executors, of
which `compiler` and `collector` are parts. If the network runs in a tunnel, set TUNNEL_PROCESS to that process's name.
"""

import os
import re
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from functools import cache
from pathlib import Path

from meter import processes

PERIOD_S = 0.2
PERIODS_A_SEARCH = 25
COLUMNS = ("time", "user", "kernel", "idle", "iowait", "steal", "workers", "compiler", "collector", "datanode",
           "tunnel", "received", "sent", "disk_read", "disk_written", "disk_busy")
COLUMN_OF_ROLE = {"ingest": "workers", "executor": "workers", "datanode": "datanode"}
COLUMN_OF_THREAD = {"C1 CompilerThre": "compiler", "C2 CompilerThre": "compiler", "VM Thread": "collector"}
WHOLE_DISK = re.compile(r"(s|v|xv)d[a-z]+|nvme\d+n\d+")


def named(folders: Iterator[Path], columns: dict[str, str]) -> Iterator[tuple[str, Path]]:
    for folder in folders:
        with suppress(OSError):
            if column := columns.get((folder / "comm").read_text().strip()):
                yield column, folder / "stat"


@cache
def threads_of(pid: str) -> list[tuple[str, Path]]:
    return list(named(Path("/proc", pid, "task").glob("*"), COLUMN_OF_THREAD))


def watched() -> Iterator[tuple[str, Path]]:
    """Yields a column and a file for each process or thread that counts."""
    for role, pid, core_s, _ in processes():
        if role in COLUMN_OF_ROLE:
            yield COLUMN_OF_ROLE[role], Path("/proc", pid, "stat")
        if COLUMN_OF_ROLE.get(role) == "workers" and core_s > 0.5:  # By then a JVM has those threads.
            yield from threads_of(pid)


def machine() -> dict[str, int]:
    with open("/proc/stat") as stat:
        user, nice, system, idle, iowait, irq, soft_irq, steal = map(int, stat.readline().split()[1:9])
    devices = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    # A tunnel's bytes pass two devices, so only the busiest counts.
    received, sent = max(((int(it[1]), int(it[9])) for it in devices if it[0] != "lo"), key=sum, default=(0, 0))
    disks = [it for it in map(str.split, Path("/proc/diskstats").read_text().splitlines())
             if WHOLE_DISK.fullmatch(it[2])]
    read, written, busy = (sum(int(disk[field]) for disk in disks) for field in (5, 9, 12))
    return dict(time=round(100 * time.time()), user=user + nice, kernel=system + irq + soft_irq, idle=idle,
                iowait=iowait, steal=steal, received=received >> 10, sent=sent >> 10, disk_read=read // 2,
                disk_written=written // 2, disk_busy=busy // 10)


def main() -> None:
    print(",".join(COLUMNS))
    tunnel = list(named(Path("/proc").glob("[0-9]*"), {os.environ.get("TUNNEL_PROCESS", ""): "tunnel"}))
    spent: dict[tuple[str, Path], int] = {}
    before: Counter[str] = Counter()
    while True:
        files = tunnel + list(watched())
        for _ in range(PERIODS_A_SEARCH):
            for column, file in files:
                with suppress(OSError):
                    spent[column, file] = sum(map(int, file.read_text().rpartition(")")[2].split()[11:13]))
            now = Counter(machine())
            for (column, _file), ticks in spent.items():
                now[column] += ticks
            print(",".join(str(now[column] - before[column]) for column in COLUMNS), flush=True)
            before = now
            time.sleep(PERIOD_S - time.time() % PERIOD_S)


if __name__ == "__main__":
    main()
