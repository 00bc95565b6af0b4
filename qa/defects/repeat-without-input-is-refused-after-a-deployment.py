#!/usr/bin/env python3
"""The job has one input, so the producer runs `submit TARGET FILE --id monday`. The batch is accepted, the answer is lost, and a job is deployed that adds an
input, or renames it. The same command must be a duplicate, "whatever was deployed since". It is refused with exit 2.
The control deploys a job that only gains a table."""
from common import *
import re, time

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2"


def job(name, *inputs, more=""):
    steps = "".join(f'var {it} = p.input(Input.of("{it}", Row.class, "id")); p.output("t_{it}", {it}, "id");' for it in inputs)
    return ["--pipeline", name, "--jar", build(name, "record Row(String id, String v) {} public void define(Pipeline p) { %s %s }" % (steps, more), name + ".jar")]


def serve(store):
    log = open(store + ".log", "w")
    server = subprocess.Popen([SCRIPT, "serve", store, "--port", "0", "--every", "off"], stdout=log, stderr=log)
    atexit.register(server.kill)
    for _ in range(300):
        if url := re.search(r"http://[\d.]+:\d+", open(log.name).read()):
            return url[0]
        time.sleep(0.2)
    broken("no server")


FIRST, FILE = job("First", "orders"), write("monday.jsonl", [dict(id="a", v="monday")])


def repeats(store, later):
    df("init", store, *FIRST, "--partitions", "1")
    df("submit", store, FILE, "--id", "monday")
    df("run", store)
    df("deploy", store, *later)
    df("run", store)
    done = {how: attempt("submit", target, FILE, "--id", "monday", "--json") for how, target in (("store", store), ("server", serve(store)))}
    return {f"{store}, {how}": (it.returncode, it.stderr.strip()) for how, it in done.items() if it.returncode or not json.loads(it.stdout)["duplicate"]}


if failed := repeats("control", job("Table", "orders", more='p.output("again", orders, "id");')):
    broken("the control", failed)
refused = repeats("added", job("Added", "orders", "shops")) | repeats("renamed", job("Renamed", "orders2"))
verdict(bool(refused), f"repeats of an accepted batch that were no duplicate: {refused}")
