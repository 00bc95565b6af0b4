#!/usr/bin/env python3
"""An input's key is a date, and the producer writes keys as JSON, so in quotes. Compaction removes an overwritten
value during a pause of seconds, with a retention of a day. The census also reads the key as text with its quotes,
which is no date, and the source loses its position. The control has keys without quotes. About 30 s."""
import json
from common import broken, verdict
from compaction_lib import Compacting
from sources_lib import copier, each, follow, published, sync

JOB, kafka, DAY = copier("java.time.LocalDate id, long n"), Compacting(), "2024-01-01"


def outcome(case):
    name, key = case

    def send(n):
        kafka.raw(name, [(key, json.dumps({"id": DAY, "n": n}))])

    follow(name, JOB, kafka.compacted(name, 86_400_000))
    send(1)
    (stop := sync(name)) and broken("the first sync", stop)
    send(777777)
    kafka.forget(name, 0, "777777", lambda: send(2))
    return sync(name) or published(name)


control, found = each(outcome, [("control", DAY), ("quoted", json.dumps(DAY))])
control == {DAY: 2} or broken("the control", control)
if found != control:
    print("a reload:", sync("quoted", "--reload"))
verdict(found != control, f"a sync gives {found}")
