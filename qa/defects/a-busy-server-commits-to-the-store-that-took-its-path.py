#!/usr/bin/env python3
"""A busy server is frozen, and a restored store takes its store's path. The server wakes. It must end, and leave the
restored store as it was. In the control the server is idle when it is frozen. This is a race."""
import glob
import json
import os
import random
import signal
import subprocess
import threading
import time
from common import SCRIPT, attempt, broken, df, verdict
from machines import http


def harm(store, is_busy):
    def put(name):
        page = json.dumps({"url": f"https://a.com/{name}", "html": f"<a href='https://b.com/{name}'>x</a>"}).encode()
        return http("PUT", f"http://127.0.0.1:8081/v1/inputs/crawl/batches/{name}", page, 60)[0] == 200

    def produce(producer):
        all(put(f"b{producer}-{i}") for i in range(2000))

    df("init", store, "--pipeline", "webindex", "--partitions", "2")
    server = subprocess.Popen([SCRIPT, "serve", store, "--port", "8081", "--every", "now"],
                              stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    any(put("first") or time.sleep(.5) for _ in range(120)) or broken("the server did not start")
    http("POST", "http://127.0.0.1:8081/v1/runs")
    df("backup", store, f"{store}-backup")
    df("restore", f"{store}-backup", f"{store}-new", "--no-catch-up")
    for producer in range(12 * is_busy):
        threading.Thread(target=produce, args=[producer], daemon=True).start()
    end = time.time() + 20
    while is_busy and not os.path.exists(f"{store}/logs/batches/0/10") and time.time() < end:
        pass
    time.sleep(random.random() / 100)  # The next commit follows at once.
    server.send_signal(signal.SIGSTOP)
    time.sleep(.5)
    os.rename(store, f"{store}-old")
    os.rename(f"{store}-new", store)
    before = set(glob.glob(f"{store}/logs/*/*/*"))
    server.send_signal(signal.SIGCONT)
    put("stray")
    any(server.poll() or time.sleep(.2) for _ in range(75))
    code = server.poll()
    server.kill(), server.wait()
    added = set(glob.glob(f"{store}/logs/*/*/*")) - before
    failures = [done.stderr[:400] for it in ("batches", "run", "verify") if (done := attempt(it, store)).returncode]
    print(store, "exit code:", code, "new entries:", added, failures, flush=True)
    return added or failures


harm("control", False) and broken("the control")
verdict(any(harm(f"store{i}", True) for i in range(30)), "the old server must leave the restored store's logs alone")
