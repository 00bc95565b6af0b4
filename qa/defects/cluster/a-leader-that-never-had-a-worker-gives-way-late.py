#!/usr/bin/env python3
"""A server is elected that reaches no resident worker and no executor, and a deployment is pending too. The third
server is healthy. A version must come within the 60 s that are promised. Needs root, nft and net_cls."""
import json
import os
import signal
import subprocess
import time

from common import SCRIPT, broken, build, until, verdict
from leaders_lib import LIMIT, PATIENCE, Cut, publish, servers
from network_lib import call, up

JOB = build("Pages", """record Page(String url, String html) {}
  public void define(Pipeline p) { p.output("bodies", p.input(Input.of("crawl", Page.class, "url")), "url"); }""")
store, addresses = up("--workers", "3", "--every", "now", "--partitions", "4")
for name in "first", "calm":
    publish(name, addresses[0]) is not None or broken("no version without a fault")


def leads(address):
    status, text = call(address, "GET", "/healthz", timeout=5)
    return status == 200 and json.loads(text)["leader"]


# Either follower may be elected, so both are cut until one has been.
(old, _), *followers = servers(addresses).items()
cuts = {address: Cut(pid, address) for pid, address in followers}
os.kill(old, signal.SIGSTOP)
deployed = subprocess.Popen([SCRIPT, "deploy", store, "--pipeline", "Pages", "--jar", JOB], stdout=subprocess.DEVNULL)
new = until(lambda: next(filter(leads, cuts), None), 60) or broken("no new leader")
elected_at = time.time()
(healthy,) = set(cuts) - {new}
cuts[healthy].heal()
if deployed.wait():
    broken("deploy")
took = None if publish("cut", healthy) is None else round(time.time() - elected_at)
cuts[new].heal() or broken("no packet to a worker was dropped")
os.kill(old, signal.SIGCONT)
verdict(took is None or took > LIMIT,
        f"under a leader that never had a worker, a version took {f'over {PATIENCE}' if took is None else took} s")
