#!/usr/bin/env python3
"""Prints a JSON line every few seconds: each role's core-seconds so far on this machine and its memory,
the whole machine's busy core-seconds, and the free space of the disk that holds the folder given as the argument.
"""

import json
import os
import shutil
import sys
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

PERIOD_S = 2
ROLES = {
    "CoarseGrainedExecutorBackend": "executor", "PacedWorker": "worker", "deploy.master.Master": "master",
    "datanode.DataNode": "datanode", "namenode.NameNode": "namenode", "JournalNode": "journal",
    "DFSZKFailoverController": "failover", "QuorumPeerMain": "zookeeper", "Main\0serve": "server",
    "Main\0ingest": "ingest", "Main\0node": "launcher",
    "Main\0submit": "submit", "FsShell": "submit", "benchmarks.Main": "baseline",
}


def processes() -> Iterator[tuple[str, str, float, int]]:
    """Yields the role, id, core-seconds and resident megabytes of each of the cluster's processes."""
    for folder in Path("/proc").glob("[0-9]*"):
        try:
            command = (folder / "cmdline").read_text()
            role = next((role for mark, role in ROLES.items() if mark in command), None)
            if role and command.split("\0")[0].endswith("java"):
                stat = (folder / "stat").read_text().rpartition(")")[2].split()
                if Path("/proc", stat[1], "cmdline").read_text() == command:
                    continue  # A JVM is starting another program, which until then shares its memory.
                ticks = int(stat[11]) + int(stat[12])
                megabytes = int(stat[21]) * os.sysconf("SC_PAGE_SIZE") >> 20
                yield role, folder.name, ticks / os.sysconf("SC_CLK_TCK"), megabytes
        except (OSError, UnicodeError):
            pass  # The process has just ended.


def busy_core_s() -> float:
    user, nice, system, _, _, irq, soft_irq = map(int, Path("/proc/stat").read_text().split()[1:8])
    return (user + nice + system + irq + soft_irq) / os.sysconf("SC_CLK_TCK")


def main() -> None:
    spent: dict[tuple[str, str], float] = {}
    while True:
        cpu: dict[str, float] = defaultdict(float)
        memory: dict[str, int] = defaultdict(int)
        for role, pid, seconds, megabytes in processes():
            spent[role, pid] = seconds
            memory[role] += megabytes
        for (role, _), seconds in spent.items():
            cpu[role] = round(cpu[role] + seconds, 2)
        sample = dict(time=round(time.time(), 1), cpu=cpu, memory=memory, busy=busy_core_s(),
                      free_mb=shutil.disk_usage(sys.argv[1]).free >> 20)
        print(json.dumps(sample, separators=(",", ":")), flush=True)
        time.sleep(PERIOD_S - time.time() % PERIOD_S)


if __name__ == "__main__":
    main()
