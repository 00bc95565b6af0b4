#!/usr/bin/env python3
"""A record is in quarantine, in the last good version and ever since. That version has expired, so the operator takes the runbook's way back: `export --input` on a
backup, and `submit --snapshot`. The export leaves the record out, the snapshot deletes it, and neither says so. In the control the version is kept, and `rollback` is used."""
from common import *

JOB = ["--pipeline", "Items", "--jar", build("Items", """record Item(String id, long n) {}
  public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")), "id"); }""")]
GOOD = [dict(id=key, n=1) for key in "abcde"]


def mistaken(store):
    df("init", store, *JOB), df("submit", store, write("good.jsonl", GOOD)), df("quarantine", store, "e"), df("run", store)
    df("backup", store, store + "-backup")
    df("submit", store, write("mistake.jsonl", [dict(id="a", n=666)])), df("run", store)


def released(store):
    df("run", store), df("release", store, "--all"), df("run", store)
    return sorted(rows(store, "items"), key=lambda row: row["id"])


mistaken("control")
df("rollback", "control", "--to", "1")
released("control") == GOOD or broken("the control")

mistaken("store")
df("clean", "store", "--keep", "1")
export = attempt("export", "store-backup", "--input", "items", "--version", "1", "--out", "saved")
last = export if export.returncode else attempt("submit", "store", "saved/items", "--snapshot")
if last.returncode:
    "quarantin" in last.stderr.lower() or broken(last.stderr)
    verdict(False, "refused: " + last.stderr.strip())
print(export.stdout + export.stderr + last.stdout + last.stderr, end="")
found = released("store")
verdict(found != GOOD, f"after the way back and a release, the keys are {[row['id'] for row in found]}")
