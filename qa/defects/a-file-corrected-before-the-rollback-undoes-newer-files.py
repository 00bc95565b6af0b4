#!/usr/bin/env python3
"""A taken file is corrected, the source notices (a server does within a second), and the operator rolls back and
replays. The file is replayed after the newer ones. In the control, the source does not look between the correction
and the rollback."""
from common import broken, df, verdict
from fix456_lib import Case


def outcome(name, looks):
    c = Case(name)
    c.put("0.jsonl", z=0)
    c.take()
    df("run", name)
    c.put("1.jsonl", k=1, typo=999)
    c.put("2.jsonl", k=2)
    c.take()
    df("run", name)
    c.put("1.jsonl", k=1, typo=9)
    if looks:
        "has changed" in c.sync() or broken("no stop")
    c.rollback(1)
    c.take("--replay")
    return c.published()


RIGHT = dict(z=0, k=2, typo=9)
(found := outcome("control", False)) == RIGHT or broken("the control", found)
found = outcome("noticed", True)
verdict(found != RIGHT, f"published {found}, right is {RIGHT}")
