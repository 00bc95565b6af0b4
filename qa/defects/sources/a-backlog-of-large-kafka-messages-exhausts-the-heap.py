#!/usr/bin/env python3
"""A topic has 600 messages of 500 KB, which Kafka's defaults allow. In 300 partitions, the source holds up to two
messages of each at once. If they compress very well, one poll unpacks them all. Either way it never takes a batch.
The control has the same messages, uncompressed, in 4 partitions. About 50 s, and 600 MB of disk."""
import os
from common import broken, verdict
from sources_lib import Kafka, copier, follow, published, sync

os.environ["DELTAFORGE_JAVA_OPTS"] += " -Xmx256m"
kafka, JOB = Kafka("log.index.size.max.bytes=4096"), copier()


def failure(name, partitions, producer):
    follow(name, JOB, kafka.create(name, partitions), "--option", "format=records")
    for part in range(300):
        kafka.send(
            name, {f"k{part}-{i}": i for i in range(2)}, partition=part % partitions, producer=producer, field=500_000
        )
    return (sync(name) and sync(name)) or (len(published(name)) != 600 and "records are missing")


(control := failure("control", 4, "plain")) and broken("the control", control)
found = {"wide": failure("wide", 300, "plain"), "packed": failure("packed", 4, "zstd")}
verdict(any(found.values()), f"with a heap of 256 MB, the failures are {found}")
