#!/usr/bin/env python3
"""In a folder, names that start with `_` are skipped "unless they are `_….jsonl`". But any such name that only contains ".jsonl" is read: a writer's
`_part.jsonl.inprogress`, or a whole folder `_old.jsonl.d`. From the inbox it is then deleted. The control is `_part.inprogress`."""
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


def keys(store, *hidden):
    new(store)
    write(f"{store}/inbox/day/a.jsonl", [dict(id="a")])
    for name in hidden:
        write(f"{store}/inbox/day/{name}", [dict(id=name)])
    df("submit", store, f"{store}/inbox/day")
    return sorted(published(store))


if keys("control", "_part.inprogress", "_old.d/x.jsonl") != ["a"]:
    broken("the control failed")
got = keys("store", "_part.jsonl.inprogress", "_old.jsonl.d/x.jsonl")
verdict(got != ["a"], f"the table has the lines of {got}")
