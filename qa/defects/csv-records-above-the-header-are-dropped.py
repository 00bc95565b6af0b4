#!/usr/bin/env python3
"""A CSV file has been through `sort`, so its header lies among its rows. The records above the header are dropped,
and `submit` exits with 0. A folder source does the same, and neither `source sync` through a server nor `source
list` says a word."""
import os
from common import WORK, attempt, broken, df, verdict
from documented_limits_lib import copier, serve, table

JOB = copier()
ALL = {"ada": 1, "bo": 2, "cy": 3, "jo": 4, "max": 5, "sam": 6, "zoe": 7}
LINES = ["id,n\n", *(f"{key},{n}\n" for key, n in ALL.items())]


def lost(name, lines, port=None):
    df("init", name, *JOB)
    os.mkdir(f"{name}-files")
    with open(f"{name}-files/a.csv", "w") as out:
        out.writelines(lines)
    target = serve(name, port, "--every", "off").url if port else name
    if port:
        df("source", "add", target, "files", "--from", f"{WORK}/{name}-files")
    done = attempt("source", "sync", target, "files") if port else attempt("submit", target, f"{name}-files")
    print(name, "exit", done.returncode, done.stdout.strip(), done.stderr.strip())
    if done.returncode:
        return None
    df("run", target)
    return sorted(ALL.keys() - table(target).keys())


if lost("control", LINES) != []:
    broken("the control")
by_submit, by_source = lost("submit", sorted(LINES)), lost("source", sorted(LINES), 8080)
verdict(by_submit or by_source, f"accepted files lack these records: {by_submit} by submit, {by_source} by a source")
