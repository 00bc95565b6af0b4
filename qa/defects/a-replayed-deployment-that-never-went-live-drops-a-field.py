#!/usr/bin/env python3
"""After the backup, a job that lacks the field `colour` is deployed by mistake, a batch arrives, and a corrected job supersedes the mistake before it goes live.
The batch keeps its colour. The runbook's restore said to repeat each deployment at its place and to `run` until that job is live. That makes the mistake live,
so the batch loses its colour for good, and its id is spent. The control repeats the deployments without those runs. The case does what the runbook says now."""
from common import *

job = lambda name, fields: build("Items", f"""record Item(String id{fields}) {{}}
  public void define(Pipeline p) {{ p.output("{name}", p.input(Input.of("items", Item.class, "id")), "id"); }}""", f"{name}.jar")
first, mistake, corrected = job("first", ", Optional<String> colour"), job("mistake", ""), job("corrected", ", Optional<String> colour")
submit = lambda store, id: df("submit", store, write(f"{id}.jsonl", [{"id": id, "colour": "red"}]), "--id", id)
colours = lambda store: {row["id"]: row.get("colour") for row in rows(store, "corrected")}


def after_the_backup(store, runs_until_live):
    df("deploy", store, "--jar", mistake)
    runs_until_live and df("run", store)
    submit(store, "b")
    df("deploy", store, "--jar", corrected)
    df("run", store)
    return colours(store)


df("init", "store", "--pipeline", "Items", "--jar", first)
submit("store", "a")
df("run", "store")
df("backup", "store", "monday")
original = after_the_backup("store", False)
df("backup", "monday", "control")
after_the_backup("control", False) == original == {"a": "red", "b": "red"} or broken("the control")
df("backup", "monday", "restored")
runbook = open(os.path.join(os.path.dirname(SOURCE), "../../docs/operations/runbook.md")).read()
restored = after_the_backup("restored", "never for one that failed or was superseded" not in runbook)
verdict(restored != original, f"the original had {original}, and the restored store has {restored}")
