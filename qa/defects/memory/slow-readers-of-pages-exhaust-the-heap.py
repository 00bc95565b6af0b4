#!/usr/bin/env python3
"""A page of rows has up to 4 MiB, and stays in the heap until its client has read it. The number of pages at once
follows the cores, and not the heap. 250 clients ask a server with 16 cores and 512 MB for a first page, and begin to
read after 8 s. The control has the same clients read the same rows as `changes`, which the heap limits. A 429 is a
right answer."""
import http.client
import os
import subprocess
import time
from common import broken, verdict
from servers_lib import Server, init
import collections
import threading
from concurrent.futures import ThreadPoolExecutor

CLIENTS = 250
subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)  # As on a real network.
init("store")
server = Server(
    "store", "--every", "off", DELTAFORGE_JAVA_OPTS="-Xmx512m -XX:ActiveProcessorCount=16 -XX:ParallelGCThreads=3"
).started()
server.publish([dict(id=id, text=os.urandom(2500).hex()) for id in range(900)])


def read(path):
    for _ in range(130):  # A new server lets only a few requests start at once.
        server.ok("HEAD", path)
    together = threading.Barrier(CLIENTS)

    def one(_):
        link = http.client.HTTPConnection("127.0.0.1", server.port, timeout=80)
        try:
            together.wait()
            link.request("GET", path)
            time.sleep(8)
            answer = link.getresponse()
            while answer.read(1 << 18):
                pass
            return answer.status
        except (OSError, http.client.HTTPException):
            return 0

    with ThreadPoolExecutor(CLIENTS) as pool:
        statuses = collections.Counter(pool.map(one, range(CLIENTS)))
    errors = server.log().count("OutOfMemoryError")
    return (
        bool(errors or set(statuses) - {200, 429}),
        f"statuses {dict(statuses)}; OutOfMemoryErrors in the log: {errors}",
    )


failed, text = read("/v1/tables/items/changes?from=0&to=1")
if failed:
    broken("the control", text)
verdict(*read("/v1/tables/items/rows"))
