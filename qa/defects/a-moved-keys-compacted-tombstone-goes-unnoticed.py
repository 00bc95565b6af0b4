#!/usr/bin/env python3
"""A compacted topic gets a second partition, to which `milk` moves. While the source is stopped, milk's tombstone
expires there. Its old value stays in partition 0 for ever, so the topic "mentions" the key, the proof passes, and the
deleted record stays. In the control the key does not move, and the source stops. About 40 s."""
from common import broken, verdict
from compaction_lib import Compacting
from sources_lib import copier, follow, published, sync

JOB, kafka = copier(), Compacting()


def outcome(name, partition):
    follow(name, JOB, kafka.compacted(name, 1000))
    kafka.send(name, {"rice": 1, "milk": 1}, partition=0)
    kafka.call("grow", name, 2)
    kafka.call("forget")
    kafka.send(name, {"milk": 2}, partition=partition)
    (sync(name) or published(name)) == {"rice": 1, "milk": 2} or broken("the first sync")
    kafka.send(name, {"milk": None}, partition=partition)
    kafka.forget(name, partition, "milk", lambda: kafka.send(name, {"tea": 2}, partition=partition))
    return sync(name) or published(name)


control = outcome("control", 0)
print("control:", control)
found = outcome("moved", 1)
print("moved:", found)
"tombstones" in control or broken("the control did not stop")
verdict(isinstance(found, dict) and "milk" in found, f"milk was deleted, and a sync gives {found}")
