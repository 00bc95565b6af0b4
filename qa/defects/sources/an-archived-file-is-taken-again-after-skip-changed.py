#!/usr/bin/env python3
"""A taken file gets another line, and the operator skips that change. When the file is later archived
within the folder, under `repeats=skip`, the source takes all of it again, and undoes a newer value. In the control
the file is only touched. About 30 s."""
import os
from common import broken, df, verdict
from sources_lib import copier, follow, items, published, sync

JOB = copier()


def outcome(store, added):
    old = items(f"{store}-files/1.jsonl", a=1)
    follow(store, JOB, f"{store}-files", "--option", "repeats=skip")
    sync(store), items(f"{store}-files/2.jsonl", a=2), sync(store)
    items(old, a=1, **added)
    "--skip --confirm changed" in (sync(store) or "") or not added or broken("the change did not stop the source")
    df("source", "sync", store, "src", "--skip", "--confirm=changed")
    os.renames(old, f"{store}-files/archive/1.jsonl")
    return sync(store) or published(store)


outcome("control", {}) == {"a": 2} or broken("the control")
found = outcome("grown", {"late": 9})
verdict(isinstance(found, dict) and found != {"a": 2}, f"the input should be {{'a': 2}}, and is {found}")
