#!/usr/bin/env python3
"""Spark's partitionBy("__deleted") writes the folders __deleted=true/ and __deleted=false/. They are skipped without a word."""
from common import *

def trial(marker):
    store, folder = "store" + marker, "batch" + marker
    jar = build("Items", """record Item(long id, String text) {}
      public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id").deletedWhen("%s")), "id"); }""" % marker)
    df("init", store, "--pipeline", "Items", "--jar", jar, "--partitions", "2")
    df("submit", store, write("first.jsonl", [dict(id=1, text="old"), dict(id=2, text="old")]))
    write(f"{folder}/{marker}=false/part-00000.json", [dict(id=1, text="new"), dict(id=3, text="new")])
    write(f"{folder}/{marker}=true/part-00000.json", [dict(id=2, text="old")])
    write(f"{folder}/_SUCCESS", [])
    done = attempt("submit", store, folder, "--id", "tuesday")
    df("run", store)
    return done, sorted((r["id"], r["text"]) for r in rows(store, "items"))

RIGHT = [(1, "new"), (3, "new")]
done, table = trial("deleted")
if done.returncode == 0 and table != RIGHT:
    broken("the control", done.stdout, table)
print("control: with the marker 'deleted', submit exits with", done.returncode)
done, table = trial("__deleted")
verdict(done.returncode == 0 and table != RIGHT,
        f"with the marker '__deleted', submit exits with {done.returncode} ({(done.stdout + done.stderr).strip()}), and the table has {table}, for {RIGHT}")
