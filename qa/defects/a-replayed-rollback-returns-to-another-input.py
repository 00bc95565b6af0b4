#!/usr/bin/env python3
"""The runbook's restore says: "Submit again all batches since the backup, in order and under their ids." A rollback is such a batch, but it names
a version's *number*, and the restored store gives that number to another input version unless its runs fall exactly as before. So the
replayed `rollback --to N --id ID` exits 0 and keeps the very batch that it had undone. In the control the runs fall as before.
A fix may refuse the replay, saying how to name the input version; it must not publish another input with exit 0."""
from common import *

JAR = build("Items", """record Item(String id, String text) {}
  public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")), "id"); }""")
BATCHES = dict(monday=[dict(id="a", text="good")], tuesday=[dict(id="b", text="good")], mistake=[dict(id="a", text="WRONG"), dict(id="b", text="WRONG")])

def submit(store, name):
    df("submit", store, write(name + ".jsonl", BATCHES[name]), "--id", name)

def table(store):
    return sorted((row["id"], row["text"]) for row in rows(store, "items"))

df("init", "store", "--pipeline", "Items", "--jar", JAR)
submit("store", "monday"), df("run", "store"), df("backup", "store", "backup")
submit("store", "tuesday")
good = json.loads(df("run", "store", "--json"))["version"]
submit("store", "mistake"), df("run", "store")
ROLLBACK = ["--to", str(good), "--id", "undo"]
df("rollback", "store", *ROLLBACK), df("run", "store")
before = table("store")

def restored(store, runs_as_before):
    df("backup", "backup", store)
    submit(store, "tuesday")
    if runs_as_before:
        df("run", store)
    submit(store, "mistake"), df("run", store)
    done = attempt("rollback", store, *ROLLBACK)
    df("run", store)
    return done, table(store)

done, after = restored("control", True)
if done.returncode == 0 and after != before:
    broken("the control differs:", after)
done, after = restored("restored", False)
verdict(done.returncode == 0 and after != before, f"the replayed rollback exits {done.returncode}; the table was {before}, and is now {after}")
