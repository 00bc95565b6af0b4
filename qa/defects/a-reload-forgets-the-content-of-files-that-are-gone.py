#!/usr/bin/env python3
"""A taken file is away during --reload-remaining, and is later put into the folder's archive. It is no longer known
as a repeat, and undoes a newer value. The control has no reload."""
import os
from common import broken, df, verdict
from fix456_lib import Case


def outcome(name, reloads):
    c = Case(name, "--option", "repeats=skip")
    c.put("1.jsonl", k=1, a=1)
    c.put("2.jsonl", k=2)
    c.take()
    df("run", name)
    os.rename(c.path("1.jsonl"), "away")
    if reloads:
        c.sync("--reload") and c.take("--reload-remaining")
    os.renames("away", c.path("done/1.jsonl"))
    c.sync()
    return c.published()


RIGHT = dict(k=2, a=1)
(found := outcome("control", False)) == RIGHT or broken("the control", found)
found = outcome("reloaded", True)
verdict(found != RIGHT, f"published {found}, right is {RIGHT}")
