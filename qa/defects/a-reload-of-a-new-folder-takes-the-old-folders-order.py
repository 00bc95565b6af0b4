#!/usr/bin/env python3
"""A source is added again with another folder, whose files have the old names. Its reload takes them in the order of
the old folder's files, so the older value wins. The control has other names."""
from common import broken, df, verdict
from fix456_lib import Case


def outcome(name, prefix):
    c = Case(name)
    c.put("east.jsonl", k=1)
    c.put("west.jsonl", k=2)
    c.take()
    c.folder += "-new"
    c.put(prefix + "west.jsonl", k=3)
    c.put(prefix + "east.jsonl", k=4)
    df("source", "remove", name, "in")
    df("source", "add", name, "in", "--from", c.folder)
    return (c.sync("--reload") and c.sync("--reload-remaining")) or c.published()


(found := outcome("control", "new-")) == dict(k=4) or broken("the control", found)
found = outcome("same", "")
verdict(isinstance(found, dict) and found != dict(k=4), f"published {found}, right is k=4")
