#!/usr/bin/env python3
"""A migration points a source at a new input, with `--reload`, as its failure says. A rollback to before that empties
the new input. `--replay` then returns to the position that the source had for the old input, so the new input never
gets those files. The control gives the source a new name. About 40 s."""
import os
from common import broken, build, df, verdict
from sources_lib import copier, follow, items, replay_without, sync, table, version

OLD = copier()
BOTH = ["--pipeline", "Both", "--jar", build("Both", """record Item(String id, long n) {}
  public void define(Pipeline p) {
    p.output("out", p.input(Input.of("in", Item.class, "id")), "id");
    p.output("out2", p.input(Input.of("in2", Item.class, "id")), "id"); }""", "both.jar")]


def outcome(store, source):
    items(f"{store}-files/1.jsonl", a=1, b=2)
    follow(store, OLD, f"{store}-files")
    sync(store), df("deploy", store, *BOTH), df("run", store)
    good = version(store)
    items(f"{store}-files/2.jsonl", c=3)
    wrong = items(f"{store}-files/3.jsonl", wrong=4)
    df("source", "remove", store, "src")
    df("source", "add", store, source, "--from", f"{store}-files", "--input", "in2")
    if sync(store, name=source):
        df("source", "sync", store, source, "--reload")
    df("run", store)
    len(table(store, name="out2")) == 4 or broken("the migration")
    df("rollback", store, "--to", good, "--confirm")
    os.remove(wrong)
    return replay_without(store, "3.jsonl", source) or (df("run", store), table(store, name="out2"))[1]


RIGHT = {"a": 1, "b": 2, "c": 3}
outcome("control", "other") == RIGHT or broken("the control")
found = outcome("moved", "src")
verdict(found != RIGHT, f"the folder has {RIGHT}, and after the replay the input has {found}")
