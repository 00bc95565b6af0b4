#!/usr/bin/env python3
"""An argument that starts with "-h" is taken for `-h`, whatever follows, and the command prints its help and exits 0. So `submit STORE *` accepts nothing, yet
reports success, if one file is named like `-hQ3x.jsonl` (one Base64url name in 4,096), and `get STORE T -house` gives the help as rows.
The control starts with "-x", and exits 2."""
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


def submit(store, name):
    done = attempt("submit", new(store), write("a.jsonl", [dict(id="a")]), write(name, [dict(id="b")]))
    return done.returncode, sorted(published(store)) if done.returncode == 0 and json.loads(df("batches", store, "--json"))["batches"] else []


if submit("control", "-xQ3x.jsonl") not in ((2, []), (0, ["a", "b"])):
    broken("the control failed")
code, keys = submit("store", "-hQ3x.jsonl")
verdict(code == 0 and keys != ["a", "b"], f"submit exited {code}, and the accepted keys are {keys}")
