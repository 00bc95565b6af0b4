#!/usr/bin/env python3
"""`current` is a link to `days/monday`, so `current/../part.jsonl` is `days/part.jsonl`. A batch's files are put in a set by names from which `..` is
struck out as text, so that file and `part.jsonl` count as one. The batch is accepted without one of them, and its id is spent. The control names the same files without the link."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=2"
JAR = build("Copy", 'record Row(String k) {} public void define(Pipeline p) { p.output("t", p.input(Input.of("in", Row.class, "k")), "k"); }')
write("part.jsonl", [{"k": "here"}])
write("days/part.jsonl", [{"k": "there"}])
os.mkdir("days/monday")
os.symlink("days/monday", "current")


def keys(store, *paths):
    """The keys of a new store after this batch, or None if it was refused."""
    df("init", store, "--pipeline", "Copy", "--jar", JAR, "--partitions", "2")
    if attempt("submit", store, *paths, "--id", "monday").returncode:
        return None
    df("run", store)
    return sorted(row["k"] for row in rows(store, "t"))


if keys("control", "part.jsonl", "days/monday/../part.jsonl") != ["here", "there"]:
    broken("the control failed")
found = keys("store", "part.jsonl", "current/../part.jsonl")
verdict(found not in (None, ["here", "there"]), f"a batch of two files with one record each gave {found}")
