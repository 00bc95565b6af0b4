#!/usr/bin/env python3
"""The new check of Hive-style folders has holes, through which the deletes of `deleted=true/` become upserts with exit 0: on a store, it sees only the path as
it was typed (through a server the same command is refused); and it gives up if the first line has over 1 MiB. The control names the folder, and must be refused or right."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2"
JAR = build("Copy", 'record Row(String id, String v) {} public void define(Pipeline p) { p.output("t", p.input(Input.of("in", Row.class, "id")), "id"); }')


def outcome(name, path, cwd=".", text="old"):
    store, records = f"{WORK}/{name}-store", [dict(id="a", v=text), dict(id="b", v="old")]
    df("init", store, "--pipeline", "Copy", "--jar", JAR, "--partitions", "2")
    df("submit", store, write("first.jsonl", records))
    write(f"{name}/deleted=true/part-0.json", records)
    done = attempt("submit", store, path, cwd=cwd)
    if done.returncode:
        return "refused" if done.returncode == 2 else broken(done.stderr)
    df("run", store)
    return "WRONG: accepted, and nothing is deleted" if rows(store, "t") else "right"


if "WRONG" in outcome("control", "control"):
    verdict(True, "even a folder that is named is ignored")
found = {"from inside": outcome("inside", ".", cwd="inside/deleted=true"), "long first line": outcome("long", "long", text="x" * (1 << 20))}
verdict("WRONG" in str(found), found)
