#!/usr/bin/env python3
"""The guide said that a user's columns stay. Their values outlast an update, the control. But they are lost for good
if a wrong delete is rolled back, or if a job without the table is deployed and then the old one again.
A sink that stops at the column, or before it loses a value, passes."""
import json

from common import broken, build, df, verdict
from sinks_lib import Postgres, new_store, publish, sync

JOB = """record Item(String id, long n) {}
  public void define(Pipeline p) { p.output("%s", p.input(Input.of("items", Item.class, "id")), "id"); }"""
build("Items", JOB % "goods", "renamed.jar")
build("Items", JOB % "items")
database = Postgres()
new_store("store", "Items", database.create("shop"))
publish("store", [{"id": it, "n": 1} for it in "abc"])
sync("store") and broken("the first load failed")


def write_notes() -> None:
    """PostgreSQL refuses an UPDATE. A default that stayed would refill a lost note, and so hide the loss."""
    database.sql("shop", """ALTER TABLE items DROP IF EXISTS note, ADD note text DEFAULT 'by hand';
                            ALTER TABLE items ALTER note DROP DEFAULT""")


def notes():
    return database.attempt("shop", "SELECT count(note) FROM items").stdout.strip() or "0"


write_notes()
publish("store", [{"id": "a", "n": 2}])
if stop := sync("store"):
    "note" in stop or broken(stop)
    verdict(notes() != "3", f"the sink stops at a column of the user's, with {notes()} of its 3 values")
notes() == "3" or broken("the control lost a note")
good, lost = str(json.loads(df("status", "store", "--json"))["version"]), []
publish("store", [{"id": "a", "deleted": True}])
sync("store"), df("rollback", "store", "--to", good), df("run", "store"), sync("store")
notes() == "3" or lost.append(f"{notes()} of 3 notes are left after a rollback")
write_notes()
sync("store", "--reload")
notes() == "3" or lost.append(f"{notes()} of 3 after a reload")
write_notes()
for jar in ("renamed.jar", "job.jar"):
    df("deploy", "store", "--jar", jar), df("run", "store"), sync("store")
notes() == "3" or lost.append(f"{notes()} of 3 after a deployment and the way back")
verdict(lost, "; ".join(lost) or "all notes stayed")
