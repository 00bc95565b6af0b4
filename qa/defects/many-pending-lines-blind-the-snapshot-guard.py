#!/usr/bin/env python3
"""The guard of snapshots is exact up to 20,000 *records*. But it sizes its sample by pending *lines*. Five records that have been updated a million times since
the last run leave the sample empty, so an empty snapshot (the wrong folder) deletes them all without --confirm. The control has few pending lines."""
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


def left(store, updates):
    new(store)
    df("submit", store, write("lines.jsonl", (dict(id=f"sensor-{n % 5}", v=str(n)) for n in range(updates))))
    attempt("submit", store, write("empty.jsonl", []), "--snapshot")
    return len(published(store))


if left("control", 1000) != 5:
    broken("the control failed")
count = left("store", 1_000_000)
verdict(count != 5, f"{count} of 5 records are left after an unconfirmed empty snapshot")
