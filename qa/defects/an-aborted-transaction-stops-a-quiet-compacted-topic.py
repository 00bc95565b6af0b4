#!/usr/bin/env python3
"""A compacted topic is quiet for longer than delete.retention.ms, while `source sync` keeps finding nothing. An
aborted transaction then makes the source say that it lost its position, though it looked seconds ago. The control
commits the transaction."""
import time
from common import broken, verdict
from sources_lib import Kafka, copier, follow, sync

kafka, JOB = Kafka(), copier()
for name in "commit", "abort":
    follow(name, JOB, kafka.create(name, 1, "cleanup.policy=compact", "delete.retention.ms=25000"))
    kafka.send(name, {"a": 1})
    sync(name) and broken("the first sync")
time.sleep(26)


def outcome(name):
    began = time.monotonic()
    sync(name) and broken("the idle sync")
    kafka.call("begin", "tx")
    kafka.send(name, {"b": 1}, producer="tx")
    kafka.call(name, "tx")
    kafka.send(name, {"c": 1})
    stop = sync(name)
    time.monotonic() - began < 25 or broken("too slow")
    return stop and sync(name)


outcome("commit") and broken("the control")
verdict(stop := outcome("abort"), stop or "the source went on")
