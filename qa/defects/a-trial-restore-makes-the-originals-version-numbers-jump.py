#!/usr/bin/env python3
"""A store is renamed, and its backup is restored at its path and run, as a trial. The trial is deleted and the store is put back. Its next version number,
which nobody has used, is then skipped for one of 16 digits. In the control the trial has another path."""
from common import *

os.environ["XDG_STATE_HOME"] = WORK + "/notes"
JAR = build("Items", """record Item(String id) {}
  public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")), "id"); }""")


def publish(store, id):
    df("submit", store, write("a.jsonl", [dict(id=id)]))
    return json.loads(df("run", store, "--json"))["version"]


def version_after_a_trial(store, trial):
    df("init", store, "--pipeline", "Items", "--jar", JAR, "--partitions", "1")
    publish(store, "monday")
    os.rename(store, "aside")
    df("backup", "aside", trial)
    publish(trial, "trial")
    shutil.rmtree(trial)
    os.rename("aside", store)
    return publish(store, "tuesday")


if version_after_a_trial("control", "elsewhere") != 2:
    broken("the control skipped numbers")
version = version_after_a_trial("store", "store")
verdict(version != 2, f"after version 1, the original published version {version}")
