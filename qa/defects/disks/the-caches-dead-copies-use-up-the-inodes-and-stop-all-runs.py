#!/usr/bin/env python3
"""Each small version leaves a few small files in the disk cache, which counts only bytes and keeps the copies of
files that were deleted long ago. An ext4 disk has an inode for each 16 KiB, so its inodes run out while it still has
room. From then on no run can write its shuffle, and a restart does not help. The disk here has ext4's usual ratio,
and is small only to save time. The control has a disk of the same size with more inodes. Needs root, and mkfs.ext4."""
import atexit
import json
import os
import subprocess
import time
from common import WORK, broken, df, verdict
from cluster_stress_lib import SMALL, Server, say, sh
from concurrent.futures import ThreadPoolExecutor

VERSIONS = 300


def stream(name, port, options):
    """Returns how many versions were published, and why no more were."""
    sh(
        f"truncate -s 8M {name}.img && mkfs.ext4 -q -T default -O ^has_journal {options} {name}.img && mount --mkdir -o"
        f" loop {name}.img {name}-scratch"
    )
    atexit.register(subprocess.run, ["umount", "-l", f"{WORK}/{name}-scratch"])
    df("init", name, "--pipeline", "webindex", "--partitions", "8")
    env = dict(
        os.environ,
        SPARK_LOCAL_IP="127.0.0.1",
        DELTAFORGE_CACHE_DIR=f"{WORK}/{name}-scratch/cache",
        SPARK_LOCAL_DIRS=f"{WORK}/{name}-scratch/shuffle",
        DELTAFORGE_JAVA_OPTS=f"-Xmx800m {SMALL}",
    )
    published, failure = 0, None
    for _ in range(2):
        server = Server(name, port, "--spark", "local[2]", "--every", "off", env=env)
        failures = 0
        while published < VERSIONS and failures < 3:
            page = {
                "url": f"https://d{published % 50}.com/",
                "html": f"w{published} <a href='https://e{published % 50}.com/'>a</a>",
            }
            server.submit(f"b{published}", json.dumps(page).encode() + b"\n")
            status, failure = server.http("POST", "/v1/runs")
            published, failures = (published + 1, 0) if status == 200 else (published, failures + 1)
            time.sleep(3 * bool(failures))
        say(
            name,
            published,
            "versions; used of the inodes and of the bytes:",
            *sh(f"df --output=ipcent,pcent {name}-scratch").split()[-2:],
            "; copies in the cache:",
            len(os.listdir(f"{name}-scratch/cache")),
        )
        server.stop()
        if published == VERSIONS:
            break
    return published, failure


with ThreadPoolExecutor() as pool:
    control, (published, failure) = pool.map(stream, ["control", "store"], [8081, 8082], ["-i 2048", ""])
control[0] == VERSIONS or broken("the control", control)
verdict(
    published < VERSIONS,
    f"{published} of {VERSIONS} versions of one page each were published"
    + (f", also after a restart: {failure}" if published < VERSIONS else ""),
)
