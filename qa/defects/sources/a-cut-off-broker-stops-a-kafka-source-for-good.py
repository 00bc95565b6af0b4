#!/usr/bin/env python3
"""A broker that is cut off from its cluster makes a source give up a sound position for good.

Promises: service returns once faults end (docs/internals/reliability.md). docs/guides/kafka.md lets a position be
lost only to expired messages, a remade topic or a long lag.

Trigger: the leading broker loses its links to the controller and to its peer, but not to the clients. Kafka
elects the other broker, which has every message, and the source reads on from it. The first broker still believes
that it leads, and gives its old end to whoever asks. Then the cut heals. Kafka has lost nothing. The control has
no cut.

Cause: two places take the deposed leader's answer for lost messages, and StoreIntake.lost saves that for good.
KafkaSource.checkPosition does so for any end below the position, and Topic.ends asks through Admin.listOffsets,
which names no leader epoch. KafkaSource.read does so for any LogTruncationException, which a consumer also throws
if the broker does not know the position's epoch yet. Neither sees that the broker's epoch is older than the
position's. About 180 s.
"""

import time

from brokers_lib import Brokers
from common import broken, until, verdict
from sources_lib import copier, follow, published, sync

kafka = Brokers()
job = copier()


def case(name, is_cut, syncs):
    follow(name, job, kafka.create(name), "--option", "format=records")
    sent = {"first": 1}
    kafka.send(name, sent)
    (stop := sync(name)) and broken(stop)
    if is_cut:
        kafka.cut_off(2)
        time.sleep(15)
        kafka.call("forget")
    for n in range(syncs):
        sent[f"k{n}"] = n
        kafka.send(name, {f"k{n}": n})
        # Each process asks one of the URL's brokers at random.
        stop = sync(name)
        print(name, n, stop)
        if stop and "lost its position" in stop:
            break
    if is_cut:
        kafka.heal()
        time.sleep(20)
    sent["last"] = 1
    kafka.send(name, {"last": 1})
    stop = None if until(lambda: not sync(name), 20) else sync(name)
    return stop or (None if published(name) == sent else "the table differs from the topic")


(stop := case("control", False, 3)) and broken("the control stopped:", stop)
stop = case("cut", True, 20)
verdict(stop, f"after the cut has healed: {stop or 'the source has every message'}")
