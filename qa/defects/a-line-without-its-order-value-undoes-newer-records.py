#!/usr/bin/env python3
"""An input is ordered by `seen`. A slow producer sends last year's lines, with the time under another name. They are
accepted without a warning, replace a newer record, and bring back a deleted one."""
from common import attempt, broken, df, verdict, write
from documented_limits_lib import copier, table

JOB = copier(more='.orderedBy("seen")')
NEW, OLD, RIGHT = "2025-03-02T09:00:00Z", "2024-03-01T09:00:00Z", {"tea": 2}


def after(store, order):
    df("init", store, *JOB)
    df(
        "submit",
        store,
        write("new.jsonl", [{"id": "tea", "n": 2, "seen": NEW}, {"id": "milk", "deleted": True, "seen": NEW}]),
    )
    df("run", store)
    done = attempt("submit", store, write("old.jsonl", [{"id": key, "n": 1, **order} for key in ("tea", "milk")]))
    print(store, "exit", done.returncode, done.stdout.strip(), done.stderr.strip())
    df("run", store)
    return table(store)


if after("control", {"seen": OLD}) != RIGHT:
    broken("the control")
found = after("misspelt", {"seen_at": OLD})
verdict(found != RIGHT, f"after older lines without the order field the table is {found}, and should be {RIGHT}")
