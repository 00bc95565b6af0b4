#!/usr/bin/env python3
"""An input is keyed by an Instant. Two lines have the keys 23:59:59 and 23:59:60 of 2016-12-31, a real leap second. Both are accepted, and the second replaces
the first ("Two keys must never become one"). The control has 23:59:58 and 23:59:59."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2"
JAR = build("Copy", 'record Row(java.time.Instant at, String v) {} public void define(Pipeline p) { p.output("t", p.input(Input.of("in", Row.class, "at")), "at"); }')


def load(store, *seconds):
    df("init", store, "--pipeline", "Copy", "--jar", JAR, "--partitions", "1")
    done = attempt("submit", store, write(store + ".jsonl", [dict(at=f"2016-12-31T23:59:{it}Z", v=f"of {it}") for it in seconds]))
    if done.returncode == 2:
        return None
    df("run", store)
    return rows(store, "t")


if len(load("control", 58, 59) or []) != 2:
    broken("the control failed")
table = load("store", 59, 60)
verdict(table is not None and len(table) != 2, f"two records with different keys gave {table}")
