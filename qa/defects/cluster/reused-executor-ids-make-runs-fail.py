#!/usr/bin/env python3
"""A Spark master that takes over numbers new executors from the highest that is alive, so it gives out the ids of dead executors again. The shuffle plug-in
remembers an id as "departed" for good, so every output of the healthy new executors counts as lost, and is made again until the stage has had 50 attempts.
Runs then stall and fail, long after all faults have ended. The control has the same kills, one after another, and the same short pauses. runBytes=1 makes a small run use Spark's
shuffle, as any stage that sends over 16 MiB does. About 3 minutes."""
from common import *
import http.client, signal, time, urllib.parse
from network_lib import call, daemons, up

import threading


def executors():
    """Returns their process ids, by their ids in Spark."""
    found = {}
    for daemon in daemons().values():
        if daemon["role"] == "executor":
            try:
                words = open(f"/proc/{daemon['pid']}/cmdline").read().split("\0")
            except FileNotFoundError:  # It has ended since it was listed.
                continue
            found[int(words[words.index("--executor-id") + 1])] = daemon["pid"]
    return found


def trial(together):
    """Kills the executors and the Spark master. Once all is healthy, makes full runs, and returns what went wrong with one."""
    before = executors()
    victims = [before[id] for id in sorted(before)]
    master = next(d["pid"] for d in daemons().values() if d["role"] == "master" and d["state"] == "alive")
    replaced = lambda: until(lambda: len(set(executors().values()) - set(victims)) == 3, 90) or broken("no new executors")
    for pid in [master] * together + victims:
        os.kill(pid, signal.SIGKILL)
    if not together:
        replaced()
        time.sleep(5)
        os.kill(master, signal.SIGKILL)
    time.sleep(1)
    df("cluster", "up", "c", "--wait", "240")
    replaced()
    time.sleep(5)
    print(f"{'together' if together else 'one after another'}: executors {sorted(before)} became {sorted(executors())}", flush=True)
    # An executor hears that a peer has "departed" only if a fetch from it outlasts a heartbeat, as a large one does. Short pauses stand for that.
    pids = list(executors().values())
    def keep_running():
        while time.time() < end:
            call(SERVERS[0], "POST", "/v1/runs?mode=full", timeout=2)
    call(SERVERS[0], "POST", "/v1/runs?mode=full")
    end = time.time() + 15
    runs = threading.Thread(target=keep_running)
    runs.start()
    while time.time() < end:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP); time.sleep(0.25); os.kill(pid, signal.SIGCONT); time.sleep(0.02)
    runs.join()
    end, times = time.time() + (30 if together else 8), []
    while time.time() < end:
        began = time.time()
        status, text = call(SERVERS[0], "POST", "/v1/runs?mode=full", timeout=60)
        times.append(round(time.time() - began, 1))
        if status != 200:
            break
    print("  runs took", times, flush=True)
    return None if status == 200 else f"{status or 'no answer in 60 s'} {text[:400] if status else ''}"


STORE, SERVERS = up("--workers", "3", "--every", "off", "--partitions", "6", "--set", "spark.deltaforge.preferredWorkers.runBytes=1")
page = lambda n: dict(url=f"http://site{n % 300}.com/{n}", html=f"word{n} " + "".join(f'<a href="http://site{(n * k) % 300}.com/{k}">x{k}</a>' for k in range(20)))
df("submit", "http://" + SERVERS[0], write("pages.jsonl", map(page, range(3000))))
df("run", "http://" + SERVERS[0])
if trial(False):
    broken("the control failed")
# No executor dies during a run, so no output is really lost.
losses = lambda: sum(open(log, errors="replace").read().count("was lost with") for log in glob.glob("c/logs/server-*.log"))
if losses():
    broken("the control lost output")
failure = trial(True)
verdict(failure or losses(), f"on a healthy cluster, output of live executors was called lost {losses()} times, and " + (f"a run got {failure}" if failure else "no run failed"))
