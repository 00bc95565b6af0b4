#!/usr/bin/env python3
"""While a deposed broker answers, a source calls itself caught up. So it misses a tombstone, and keeps the record.

Promises: `source sync` accepts "all that a source has by now" (docs/reference/commands.md). A source skips
nothing by itself (docs/guides/sources.md), and stops if it lags by over half of delete.retention.ms
(docs/guides/kafka.md).

Trigger: the leading broker loses its links to the controller and to its peer, but not to the clients, for longer
than the topic's delete.retention.ms, here 20 s and truly declared. Kafka elects the other broker, which takes a
tombstone and later compacts it away. The control has no cut. Under the default retention the same cut only stalls
the source, with a healthy status and a `source sync` that exits with 0.

Cause: Topic.ends asks through Admin.listOffsets, which names no leader epoch, and keeps asking the leader that it
remembers. That one gives its old end for as long as the cut lasts, though Topic.describe names another leader.
KafkaSource.catchUp then calls TombstoneGuard.caughtUp each second, so the gap is passed afterwards. About 170 s.
"""

import glob
import time

from brokers_lib import Brokers
from common import attempt, broken, until, verdict
from sources_lib import copier, follow, http, serve

kafka = Brokers()
job = copier()


def keys(server):
    answer = http("GET", f"{server.url}/v1/tables/out/rows")[1]
    return {row["id"] for row in answer.get("rows", [])} if isinstance(answer, dict) else set()


def case(name, is_cut, port):
    url = kafka.create(
        name, "cleanup.policy=compact", "delete.retention.ms=20000", "segment.ms=500", "min.cleanable.dirty.ratio=0"
    )
    follow(name, job, url, "--option", "format=records", "--option", "delete.retention.ms=20000")
    server = serve(name, port, "--every", "now")
    kafka.send(name, {"doomed": 1, "kept": 1})
    until(lambda: "kept" in keys(server), 90) or broken("the source took nothing")
    if is_cut:
        kafka.cut_off(2)
        time.sleep(15)
        kafka.call("forget")
    kafka.send(name, {"doomed": None})
    synced = attempt("source", "sync", server.url, "src").returncode
    attempt("run", server.url)
    print(name, ": after the tombstone, sync exits with", synced, "and the table has", keys(server))

    def is_compacted():
        kafka.send(name, {"filler": 1})
        try:
            return not any(b"doomed" in open(it, "rb").read() for it in glob.glob(f"kafka3/data/{name}-0/*.log"))
        except FileNotFoundError:
            return False

    if is_cut:
        until(is_compacted, 90, pause=1) or broken("the tombstone was not compacted")
        kafka.heal()
        time.sleep(15)
    kafka.send(name, {"last": 1})
    is_caught_up = until(lambda: "last" in keys(server), 45)
    found, check = keys(server), attempt("status", server.url, "--check").returncode
    server.kill()
    is_caught_up or check == 1 or broken("the source neither stopped nor went on")
    return is_caught_up and "doomed" in found, f"the table has {sorted(found)}, and status --check exits with {check}"


is_wrong, text = case("control", False, 8080)
is_wrong and broken("control:", text)
verdict(*case("cut", True, 8081))
