#!/usr/bin/env python3
"""One message has a key that is no number, and must be named by its offset. If compaction has removed an unread
value too, the census refuses that key, and the source loses its position instead. About 30 s."""
import json
from common import broken, verdict
from compaction_lib import Compacting
from sources_lib import copier, each, follow, sync

JOB, kafka = copier("long id, long n"), Compacting()


def outcome(name):
    def send(n, key=1):
        kafka.raw(name, [(json.dumps(key), json.dumps({"id": key, "n": n}))])

    follow(name, JOB, kafka.compacted(name, 86_400_000) if name == "compacted" else kafka.create(name, 1))
    send(1)
    (stop := sync(name)) and broken("the first sync", stop)
    send(777777)
    if name == "compacted":
        kafka.forget(name, 0, "777777", lambda: send(2))
    send(3, key="x")
    return sync(name) or broken("the bad message was taken")


control, found = each(outcome, ["control", "compacted"])
"partition 0" in control or broken("the control", control)
verdict("partition 0" not in found, f"a sync gives {found}")
