#!/usr/bin/env python3
"""The operator undoes a wrong file by a rollback and `--skip`. A second wrong file comes before the next version. The
manual's remedy for it (rollback to the last version without it, `rm`, `--replay`) takes the first wrong file again,
which that rollback did not undo. In the control, a version is published between the skip and the second file. About
40 s."""
import os
from common import broken, df, verdict
from sources_lib import copier, follow, items, published, replay_without, sync, version

JOB = copier()


def outcome(store, runs_in_between):
    def take(name, **values):
        items(f"{store}-files/{name}.jsonl", **values)
        sync(store) and broken("the sync of", name)

    os.mkdir(f"{store}-files")
    follow(store, JOB, f"{store}-files")
    take("1", a=1), df("run", store)
    take("2-wrong", a=666), df("run", store)
    df("rollback", store, "--to", "1", "--confirm"), df("run", store)
    df("source", "sync", store, "src", "--skip")
    runs_in_between and df("run", store)
    good = version(store)
    take("3-wrong", b=777), take("4", c=3)
    published(store) == {"a": 1, "b": 777, "c": 3} or broken("the skip")
    df("rollback", store, "--to", good, "--confirm")
    os.remove(f"{store}-files/3-wrong.jsonl")
    return replay_without(store, "3-wrong.jsonl") or published(store)


RIGHT = {"a": 1, "c": 3}
outcome("control", True) == RIGHT or broken("the control")
found = outcome("skipped", False)
verdict(found != RIGHT, f"the input should be {RIGHT}, and is {found}")
