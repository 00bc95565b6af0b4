#!/usr/bin/env python3
"""A deployment orders an input by a time that its records already have. The first line after that is an old delete,
with its time in milliseconds. It should be refused for mixing kinds. It deletes a newer record instead, and from
then on every sound batch is refused. The control had the order from the start."""
from common import attempt, broken, df, verdict, write
from documented_limits_lib import copier, table

FIELDS = "String id, long n, java.time.Instant seen"
PLAIN, ORDERED = copier(FIELDS), copier(FIELDS, '.orderedBy("seen")', "ordered.jar")
RIGHT = {"tea": 3, "milk": 2}


def after(store, first):
    df("init", store, *first)
    df("submit", store, write("a.jsonl", [dict(id=key, n=2, seen="2025-03-02T00:00:00Z") for key in RIGHT]))
    df("run", store)
    df("deploy", store, *ORDERED)
    df("run", store)
    for line in (
        dict(id="milk", deleted=True, seen=1_700_000_000_000),
        dict(id="tea", n=3, seen="2025-04-02T00:00:00Z"),
    ):
        done = attempt("submit", store, write("b.jsonl", [line]))
        print(store, line, "exit", done.returncode)
    df("run", store)
    return table(store)


if after("control", ORDERED) != RIGHT:
    broken("the control")
found = after("added", PLAIN)
verdict(found != RIGHT, f"the table is {found}, and should be {RIGHT}")
