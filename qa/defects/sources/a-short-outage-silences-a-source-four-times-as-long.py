#!/usr/bin/env python3
"""The broker is frozen for 22 s, as in a restart. The source's look waits for it and finds nothing, and the source
then rests four times as long, with a healthy status. The control is the delay of a message before the outage. About
140 s."""
import time
from common import broken, df, until, verdict
from sources_lib import Kafka, copier, follow, http, serve
import signal

kafka = Kafka()
follow("store", copier(), kafka.create("t"), "--option", "format=records")
url = serve("store", 8080, "--every", "now").url


def delay(key):
    kafka.send("t", {key: 1})
    began = time.monotonic()
    until(lambda: key in str(http("GET", f"{url}/v1/tables/out/rows")[1]), 110)
    return round(time.monotonic() - began)


delay("warm-up"), time.sleep(3)
before = delay("before")
before < 20 or broken("the control took", before)
time.sleep(3)
kafka.broker.send_signal(signal.SIGSTOP), time.sleep(22), kafka.broker.send_signal(signal.SIGCONT), time.sleep(8)
print(df("source", "list", url))
after = delay("after")
verdict(after > 45, f"a message took {before} s before the outage, and one sent 8 s after its end took {after} s")
