#!/usr/bin/env python3
"""The batch log's newest file is lost after its batch was published. The operator deletes the witness, as the message
says. The next batch is confirmed under the published input version, and no run ever takes it. In the control the
lost batch was pending."""
import os
from common import attempt, broken, df, verdict
from documented_limits_lib import copier, items, table

JOB = copier()


def loses(store, is_published):
    df("init", store, *JOB)
    df("submit", store, items("a.jsonl", a=1)), df("run", store)
    df("submit", store, items("b.jsonl", b=1))
    is_published and df("run", store)
    os.remove(f"{store}/logs/batches/0/2")
    if "delete logs/batches/0/.won-2" in attempt("run", store).stderr:
        os.remove(f"{store}/logs/batches/0/.won-2")
    if attempt("submit", store, items("new.jsonl", new=1)).returncode:
        return None
    attempt("submit", store, items("later.jsonl", later=1)), attempt("run", store)
    print(store, table(store), "verify exits with", attempt("verify", store).returncode)
    return "new" not in table(store)


loses("control", False) is False or broken("the control")
verdict(loses("published", True), "a new batch was confirmed, and runs passed it by")
