#!/usr/bin/env python3
"""While a job that lacks one of the live job's inputs is only being built, the operator's commands already go by that job. `quarantined` says,
with exit 0, that the live version has 0 records in quarantine when it has one, and `quarantine`, `release` and `export --input` say that
there is no such input. So a poison record of that input stops the live job's runs for the whole build.
In the control the new job keeps the input."""
from common import *

def job(jar, inputs):
    build("Shop", """record Item(String id, long n) {}
      public void define(Pipeline p) {
        for (String name : List.of(%s))
          p.output(name, p.input(Input.of(name, Item.class, "id")).map(Item.class, item -> {
            if (item.n() < 0) throw new IllegalStateException("poison");
            return item; }), "id");
      }""" % ", ".join(map(json.dumps, inputs)), jar)
    return ["--pipeline", "Shop", "--jar", jar]

LIVE = job("live.jar", ["items", "legacy"])

def during_the_build(store, new):
    df("init", store, *LIVE)
    df("submit", store, write("a.jsonl", [dict(id=key, n=1) for key in "abc"]), "--input", "legacy")
    df("quarantine", store, "--input", "legacy", "a")
    df("run", store)
    df("submit", store, write("a.jsonl", [dict(id="poison", n=-1)]), "--input", "legacy")
    df("deploy", store, *new)
    if json.loads(df("status", store, "--json"))["deployment"]["state"] != "building":
        broken("the new job is not building")
    return dict(listed=len(json.loads(df("quarantined", store, "--json"))["records"]),
                quarantine=attempt("quarantine", store, "--input", "legacy", "poison").returncode,
                release=attempt("release", store, "--input", "legacy", "a").returncode,
                export=attempt("export", store, "--input", "legacy", "--out", store + "-out").returncode)

RIGHT = dict(listed=1, quarantine=0, release=0, export=0)
control = during_the_build("control", job("keeps.jar", ["items", "legacy", "more"]))
if control != RIGHT:
    broken("the control gave", control)
found = during_the_build("store", job("drops.jar", ["items"]))
verdict(found != RIGHT, f"with the old job still live, the records listed and the exit codes are {found}, where {RIGHT} is right")
