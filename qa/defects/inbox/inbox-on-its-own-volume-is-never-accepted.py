#!/usr/bin/env python3
"""STORE/inbox is a mount point, as a volume that is shared with producers in containers is. Every `submit` from it exits 1 at the rename, and advises a repeat, which fails
alike. The files could be copied, as linked ones are. The control is a plain inbox. This needs root."""
from common import *
import re, signal, time

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=2"
JAR = build("Copy", 'record Row(String id, Optional<String> v) {} public void define(Pipeline p) { p.output("t", p.input(Input.of("in", Row.class, "id")), "id"); }')


def new(store):
    df("init", store, "--pipeline", "Copy", "--jar", JAR, "--partitions", "2")
    return store


def published(target):
    df("run", target)
    return {row["id"]: row["v"] for row in rows(target, "t")}


def submit(store, mounted):
    os.makedirs(f"{new(store)}/inbox", exist_ok=True)
    if mounted:
        os.mkdir("volume")
        if subprocess.run(["mount", "--bind", "volume", f"{store}/inbox"]).returncode:
            broken("cannot mount")
        atexit.register(subprocess.run, ["umount", f"{WORK}/{store}/inbox"])
    file = write(f"{store}/inbox/day.jsonl", [dict(id="a", v="1")])
    return [attempt("submit", store, file, "--id", "day") for _ in range(2)][-1]


if submit("control", False).returncode or published("control") != {"a": "1"}:
    broken("the control failed")
done = submit("store", True)
verdict(done.returncode == 1, f"the repeat exited {done.returncode}: {done.stderr}")
