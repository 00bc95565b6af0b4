#!/usr/bin/env python3
"""A Delta Lake table keeps the files that a DELETE has superseded, and only `_delta_log` says so. That folder is skipped for its name, so a snapshot of
the table has the deleted rows too. The table is written by hand, and in JSON Lines for brevity. The control names the live file."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=2"
JAR = build("Copy", 'record Row(String k) {} public void define(Pipeline p) { p.output("t", p.input(Input.of("in", Row.class, "k")), "k"); }')


def table(folder):
    write(f"{folder}/part-a.json", [{"k": "kept"}, {"k": "gone"}])
    write(f"{folder}/part-b.json", [{"k": "kept"}])
    write(f"{folder}/_delta_log/{0:020}.json", [{"add": {"path": "part-a.json"}}])
    write(f"{folder}/_delta_log/{1:020}.json", [{"remove": {"path": "part-a.json"}}, {"add": {"path": "part-b.json"}}])
    return folder


def keys(store, path):
    df("init", store, "--pipeline", "Copy", "--jar", JAR, "--partitions", "2")
    if attempt("submit", store, path(), "--snapshot").returncode == 2:
        return None
    df("run", store)
    return sorted(row["k"] for row in rows(store, "t"))


if keys("control", lambda: table("table") + "/part-b.json") != ["kept"]:
    broken("the control failed")
found = [keys("one", lambda: "table"), keys("two", lambda: table("two/inbox/table"))]
verdict(any(it not in (None, ["kept"]) for it in found), f"as a folder and from the inbox, the table gave {found}")
