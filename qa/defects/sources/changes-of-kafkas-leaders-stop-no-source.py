#!/usr/bin/env python3
"""A server follows a busy compacted topic while its leading brokers are killed, stopped and frozen in turn. The source
must end equal to the topic, without an operator. About 3 minutes."""
import random
import signal
import time
from brokers_lib import CLIENT_PORTS, Brokers
from common import attempt, until, verdict
from sources_lib import await_port, copier, follow, published, serve, sync

kafka, chance, right = Brokers(), random.Random(1), {}
url = kafka.create("items", "cleanup.policy=compact", "segment.ms=500", "min.cleanable.dirty.ratio=0")
follow("store", copier(), url, "--option", "format=records", "--option", "delete.retention.ms=86400000")
server = serve("store", 8080, "--every", "now")


def write(seconds):
    for _ in range(seconds * 5):
        values = {f"k{chance.randrange(30)}": chance.choice([None, chance.randrange(1000)]) for _ in range(5)}
        kafka.send("items", values)
        right.update(values)
        time.sleep(0.2)


write(5)
for node, fault in ((2, signal.SIGKILL), (3, signal.SIGTERM), (2, signal.SIGSTOP)):
    kafka.nodes[node].send_signal(fault)
    write(5)
    print(fault.name, "of broker", node, "and then sync says:", sync(server.url))
    if fault == signal.SIGSTOP:
        kafka.nodes[node].send_signal(signal.SIGCONT)
    else:
        kafka.nodes[node].wait(90)
        kafka.launch(node)
        await_port(CLIENT_PORTS[node], kafka.nodes[node], f"kafka{node}.log")
    write(15)
right = {key: n for key, n in right.items() if n is not None}
is_equal = until(lambda: published(server.url) == right, 60)
health = attempt("status", server.url, "--check").returncode
verdict(not is_equal or health, f"equal: {bool(is_equal)}, `status --check` exits {health}, sync: {sync(server.url)}")
