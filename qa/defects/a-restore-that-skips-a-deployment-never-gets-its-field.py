#!/usr/bin/env python3
"""Since the backup, a job with one more field was deployed. An operator who forgets that sends the later batches to the backup's older job, which drops the field
and spends their ids. After the deployment each is a duplicate, with a warning, and the field stays empty. This asks for the field itself. In the control the jar is deployed first."""
from common import *

def job(jar, fields):
    build("Items", """record Item(%s) {}
      public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")), "id"); }""" % fields, jar)
    return ["--pipeline", "Items", "--jar", jar]

FIRST, SECOND = job("first.jar", "String id"), job("second.jar", "String id, Optional<String> colour")
TUESDAY = [write("tuesday.jsonl", [dict(id="b", colour="red")]), "--id", "tuesday"]
df("init", "store", *FIRST), df("submit", "store", write("monday.jsonl", [dict(id="a")])), df("run", "store")
df("backup", "store", "backup")
df("deploy", "store", *SECOND), df("run", "store"), df("submit", "store", *TUESDAY), df("run", "store")

def colour(store):
    return next(row.get("colour") for row in rows(store, "items") if row["id"] == "b")

def restored(store, deploys_first):
    df("backup", "backup", store)
    if deploys_first:
        df("deploy", store, *SECOND), df("run", store)
    df("submit", store, *TUESDAY), df("run", store)
    df("deploy", store, *SECOND), df("run", store)
    repeat = attempt("submit", store, *TUESDAY)
    df("run", store)
    return colour(store), repeat

if colour("store") != "red" or restored("control", True)[0] != "red":
    broken("the control lacks the field")
found, _ = restored("restored", False)
verdict(found != "red", f"the field was 'red' and is now {found!r}")
