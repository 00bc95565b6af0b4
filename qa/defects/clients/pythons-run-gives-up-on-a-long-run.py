#!/usr/bin/env python3
"""The Python client breaks off a request after ten minutes although the server answers its probes, and sends it
again. After the second such try it raises UNAVAILABLE. So `run()` fails for a sound run of over 20 minutes, and each
try of `run("full")` orders one more full run.

To be short, this script divides all long times by 60: the run's, the client's retry_seconds, and any timeout of a
minute or more that is set on a socket. With REAL_TIME=1 it changes nothing, and takes 22 minutes."""
import os
import socket
import time

from common import broken, verdict
from servers_lib import Server, init, python_client

SCALE = 1 if os.environ.get("REAL_TIME") else 60
if SCALE > 1:
    set_timeout = socket.socket.settimeout
    socket.socket.settimeout = lambda self, s: set_timeout(self, s / SCALE if s and s >= 60 else s)
deltaforge = python_client()
init(
    "store",
    """record Item(long id, long millis) {}
  public void define(Pipeline p) {
    var model = dev.deltaforge.api.costly.CostlyMap.of("model", Item.class, Long.class, i -> { Thread.sleep(i.millis()); return i.id(); })
        .version("1").concurrency(1);
    p.output("items", p.input(Input.of("items", Item.class, "id")).costlyMap(model, i -> i, Item.class, (i, answer) -> i), "id"); }""",  # noqa: E501
    partitions=2,
)
server = Server("store", "--every", "off").started()
client = deltaforge.Client(server.url, retry_seconds=120 / SCALE)


def run_for(minutes, first):
    client.submit([{"id": first + i, "millis": 60_000 // SCALE} for i in range(minutes)])
    began = time.time()
    try:
        return client.run()["version"], time.time() - began
    except deltaforge.DeltaForgeError as e:
        return e, time.time() - began


run_for(1 if SCALE == 1 else 4, 0)[0] == 1 or broken("a short run failed")
result, seconds = run_for(22 if SCALE == 1 else 30, 100)
if result != 2:
    server.ask("GET", "/v1/activity")[1].get("running") or broken("the run is not under way", result)
verdict(
    result != 2,
    (
        f"run() ended after {seconds * SCALE / 60:.0f} minutes of a sound run on a live server with:"
        f" {' '.join(str(result).split())}"
    ),
)
