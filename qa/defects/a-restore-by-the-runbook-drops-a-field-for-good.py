#!/usr/bin/env python3
"""Since the backup, a job with one more field was deployed, and batches brought that field. The runbook's restore has four steps, and none is to
deploy again. So step 3 sends those batches to the backup's older job, which drops the field and spends their ids. When the operator then
deploys the newer jar and repeats step 3, each batch is a "duplicate", with exit 0, and the field stays empty for good.
In the control the jar is deployed before step 3. The script follows docs/operations/runbook.md if that lies above the command: it deploys first
if the steps under "To restore:" tell it to. It also passes if the repeat is refused, or warns that the first try dropped fields."""
from common import *
import re

def job(jar, fields):
    build("Items", """record Item(%s) {}
      public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")), "id"); }""" % fields, jar)
    return ["--pipeline", "Items", "--jar", jar]

def runbook_says_to_deploy():
    folder = os.path.dirname(SCRIPT)
    while folder != "/" and not os.path.exists(f"{folder}/docs/operations/runbook.md"):
        folder = os.path.dirname(folder)
    if folder == "/":
        return False
    steps = re.search(r"To restore.*?(?=\n## |\Z)", open(f"{folder}/docs/operations/runbook.md").read(), re.S)
    return bool(steps) and "deploy" in steps.group().lower()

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
found, repeat = restored("restored", runbook_says_to_deploy())
silent = repeat.returncode == 0 and "warning" not in (repeat.stdout + repeat.stderr).lower()
verdict(found != "red" and silent, f"the field was 'red' and is now {found!r}; the repeat exits {repeat.returncode}: {repeat.stdout.strip()}")
