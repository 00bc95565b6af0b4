"""A named consumer is away, so clean-up keeps its versions, and they fill the disk. The consumer comes back and
catches up. But to save its position, or to remove it, is a commit, for which there is no room. So clean-up frees
nothing, not even with the runbook's command, and the store stays full. In the control the same versions are kept by
`--keep 1000`."""
import functools
import os
import random
import subprocess
import threading
import time

from common import SMALL, WORK, attempt, broken, build, df, lines, until, use_java, verdict
from servers_lib import DOCS, Server, ask as servers_ask, docs

use_java(f"-Xmx700m {SMALL}")
ask = functools.partial(servers_ask, timeout=30)
JAR = build("Docs", DOCS)


def free_kib(disk):
    return os.statvfs(disk).f_bavail * os.statvfs(disk).f_frsize // 1024


def room_in_the_end(name, port, has_consumer):
    disk, url = f"{WORK}/{name}", f"http://127.0.0.1:{port}"
    os.mkdir(disk)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=20m", "none", disk], check=True)
    df("init", f"{disk}/store", "--pipeline", "Docs", "--jar", JAR, "--partitions", "2")
    server = Server(f"{disk}/store", "--every", "now", "--keep", "2" if has_consumer else "1000", port=port).started()
    numbers, stop = iter(range(10**9)), threading.Event()

    def send(count, size):
        return ask(port, "PUT", f"/v1/inputs/docs/batches/b{next(numbers)}", lines(docs("k", count, size)))[0] in (
            200,
            201,
        )

    def save():
        head = ask(port, "GET", "/v1/status")[1]
        return ask(port, "PUT", f"/v1/consumers/mirror?version={head['version']}&version_id={head['version_id']}")

    send(10, 50_000) and ask(port, "POST", "/v1/runs")[0] == 200 or broken("no first version")
    not has_consumer or save()[0] == 200 or broken("no consumer")
    for _ in range(200):  # The same ten records change, so one version takes 400 KB.
        if not send(10, 50_000):
            break
        ask(port, "POST", "/v1/runs")
        ask(port, "POST", "/v1/cleanups")  # As the server does by itself if runs are a second apart.
    else:
        broken("the disk did not fill")

    last_accepted = [0.0]

    def produce():
        while not stop.wait(0.02):
            if send(1, random.choice([100, 10_000])):
                last_accepted[0] = time.monotonic()

    def await_refusals():
        last_accepted[0] = time.monotonic()
        until(lambda: time.monotonic() - last_accepted[0] > 4, 40)

    threading.Thread(target=produce, daemon=True).start()  # A producer goes on sending, as producers do after a 503.
    await_refusals()
    for _ in range(2):
        cleaned = attempt("clean", url, "--keep", "1", "--keep-for", "0")
        time.sleep(2) if free_kib(disk) > 5000 else await_refusals()
        print(f"{name}: clean: {(cleaned.stdout + cleaned.stderr).strip()[:120]}; {free_kib(disk)} KiB are free")
        if has_consumer:
            print(f"{name}: the consumer saves the newest version:", str(save())[:70])
            print(f"{name}: the operator removes it:", str(ask(port, "DELETE", "/v1/consumers/mirror"))[:70])
    stop.set()
    server.kill()
    return free_kib(disk)


room_in_the_end("control", 8081, False) > 5000 or broken("the control freed nothing")
room = room_in_the_end("case", 8082, True)
verdict(
    room < 5000, f"after the consumer caught up and was to be removed, and two clean-ups, {room} of 20,480 KiB are free"
)
