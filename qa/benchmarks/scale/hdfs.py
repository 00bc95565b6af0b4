"""Hadoop's file shell, from the jars of an installed DeltaForge."""

import os
import subprocess
import time

# The operator's settings are a server's, whose deadlines are too short for machines that all write at once.
LONG_TIMEOUTS = {"ipc.client.rpc-timeout.ms": 60_000, "dfs.client.socket-timeout": 10_000}
TRIES = 5
STRAGGLER_S = 60


class Hdfs:
    def __init__(self, home):
        classes = f"{home}/lib/core/*:{home}/lib/spark/*:{os.environ['HADOOP_CONF_DIR']}"
        self.command = ["java", "-Xmx200m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-cp", classes,
                        "org.apache.hadoop.fs.FsShell", *(f"-D{key}={value}" for key, value in LONG_TIMEOUTS.items())]

    def do(self, *words):
        """Returns the output of a command that is safe to repeat."""
        for _ in range(TRIES):
            done = subprocess.run([*self.command, *words], capture_output=True, text=True)
            if done.returncode == 0:
                return done.stdout
        raise SystemExit(f"hdfs {' '.join(map(str, words))}: {done.stderr[-1000:]}")

    def put(self, files, folder):
        self.do("-mkdir", "-p", folder)
        self.do("-put", "-f", *files, folder)

    def await_files(self, folder, count, quorum=1.0):
        """Returns once so many files are whole, or that share of them and no more come. Deletes unfinished files."""
        self.do("-mkdir", "-p", folder)
        most, grown = 0, time.time()
        while (whole := self.do("-ls", "-C", folder).count(".zst\n")) < count:
            if whole > most:
                most, grown = whole, time.time()
            elif whole >= quorum * count and time.time() - grown > STRAGGLER_S:
                self.do("-rm", "-f", f"{folder}/*._COPYING_")
                return
            time.sleep(1)
