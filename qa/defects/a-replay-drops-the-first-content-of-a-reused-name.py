#!/usr/bin/env python3
"""A producer uses a name again, and the operator takes the new content with --replay-changed. The first content is
archived in the folder. A replay brings back only the second, and names nothing as missing. The control uses a new
name."""
import os
from common import broken, df, verdict
from fix456_lib import Case


def outcome(name, second):
    c = Case(name, "--option", "repeats=skip")
    c.put("0.jsonl", z=0)
    c.take()
    df("run", name)
    c.put("today.jsonl", a=1)
    c.take()
    os.renames(c.path("today.jsonl"), c.path("done/monday.jsonl"))
    c.take()
    c.put(second, b=2)
    c.sync() and c.take("--replay-changed")
    c.published() == RIGHT or broken("before the rollback")
    c.rollback(1)
    return c.sync("--replay") or c.published()


RIGHT = dict(z=0, a=1, b=2)
(found := outcome("control", "tuesday.jsonl")) == RIGHT or broken("the control", found)
found = outcome("reused", "today.jsonl")
verdict(isinstance(found, dict) and found != RIGHT, f"the replay gave {found}, right is {RIGHT}")
