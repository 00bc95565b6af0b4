#!/usr/bin/env python3
"""Shows why `a-restore-that-skips-a-deployment-never-gets-its-field` cannot be fixed: its backup and its commands also have these two meanings, in which the field
must stay empty. In the first, the original accepted the batch before the deployment, and the replay is faithful. In the second, the original is that script's,
and the operator restores to go back to the old job. The restored store must then be like one that never had the deployment, until it is deployed anew."""
from common import *

def job(jar, fields):
    build("Items", """record Item(%s) {}
      public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")), "id"); }""" % fields, jar)
    return ["--pipeline", "Items", "--jar", jar]

FIRST, SECOND = job("first.jar", "String id"), job("second.jar", "String id, Optional<String> colour")
TUESDAY = [write("tuesday.jsonl", [dict(id="b", colour="red")]), "--id", "tuesday"]

def backed_up(store):
    df("init", store, *FIRST), df("submit", store, write("monday.jsonl", [dict(id="a")])), df("run", store)
    df("backup", store, f"{store}-backup")

def colour_after_the_commands(store):
    df("submit", store, *TUESDAY), df("run", store)
    df("deploy", store, *SECOND), df("run", store)
    df("submit", store, *TUESDAY), df("run", store)
    return next(row.get("colour") for row in rows(store, "items") if row["id"] == "b")

def restored(store):
    df("backup", f"{store}-backup", f"{store}-restored")
    return colour_after_the_commands(f"{store}-restored")

backed_up("batch-first")
if colour_after_the_commands("batch-first") is not None:
    broken("a batch from before a deployment has its field")
backed_up("job-first")
df("deploy", "job-first", *SECOND), df("run", "job-first"), df("submit", "job-first", *TUESDAY), df("run", "job-first")
found = [restored("batch-first"), restored("job-first")]
verdict(found != [None, None], f"the restored stores have the colours {found}")
