#!/usr/bin/env python3
"""A producer sends records without a Kafka key, so any partition may get them. Milk's old value lies behind another
producer's open transaction, and its new value, ten seconds later, goes to another partition. The source takes the new
one first, and ends with the old. The control reads the same topic only afterwards. About 30 s."""
import json
import time
from common import broken, verdict
from sources_lib import Kafka, copier, follow, published, sync, until

kafka, JOB, RIGHT = Kafka(), copier(), {"other": 0, "milk": 2}
URL = kafka.create("items", 2)
for store in "control", "live":
    follow(store, JOB, URL)
kafka.call("begin", "tx")
kafka.send("items", {"other": 0}, partition=0, producer="tx")
kafka.raw("items", [(None, json.dumps({"id": "milk", "n": 1}))], partition=0)
time.sleep(10)
kafka.raw("items", [(None, json.dumps({"id": "milk", "n": 2}))], partition=1)
sync("live")
kafka.call("commit", "tx")
until(lambda: (sync("control") or published("control")) == RIGHT, 30) or broken("the control")
found = sync("live") or published("live")
verdict(found != RIGHT, f"the source that read meanwhile ends with {found}")
