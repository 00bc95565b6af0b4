#!/usr/bin/env python3
"""Messages that compress well wait behind another producer's open transaction. HeldKeys polls them with no limit on
what it unpacks. The control has the same messages, and the transaction has ended. About 40 s."""
from common import broken, verdict
from sources_lib import Kafka, copier, follow, published, sync

kafka, JOB, COUNT = Kafka(), copier(), 1000


def failure(name, is_open):
    follow(name, JOB, kafka.create(name, 4))
    kafka.call("begin", "tx")
    for p in range(4):
        kafka.send(name, {"other": 0}, partition=p, producer="tx")
        kafka.send(name, {f"k{i}": i for i in range(p, COUNT, 4)}, partition=p, producer="zstd", field=800_000)
    is_open or kafka.call("commit", "tx")
    return sync(name)


(control := failure("control", False)) and broken("the control", control)
len(published("control")) == COUNT + 1 or broken("the control lacks records")
found = failure("open", True)
verdict(found and "waits" not in found, f"{COUNT} messages of 800 KB, and a heap of 512 MB: {found or 'no failure'}")
