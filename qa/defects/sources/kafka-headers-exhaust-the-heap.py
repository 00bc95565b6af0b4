#!/usr/bin/env python3
"""A backlog has small messages with a header of 80 KB each, such as a long stack trace. The source counts only keys
and values toward its memory, so even its smallest batch fills the heap. Headers of 8 KB do so now and then. The
control has the same 80 KB in a field that the input does not declare. About 40 s."""
from common import broken, verdict
from sources_lib import Kafka, copier, follow, published, sync

kafka, JOB, COUNT = Kafka(), copier(), 12_000


def failure(name, **padding):
    follow(name, JOB, kafka.create(name), "--option", "format=records")
    kafka.send(name, {f"k{i}": i for i in range(COUNT)}, producer="zstd", **padding)
    return (sync(name) and sync(name)) or (len(published(name)) != COUNT and "records are missing")


(control := failure("control", field=80_000)) and broken("the control", control)
found = failure("headers", header=80_000)
verdict(found, f"{COUNT} messages with headers of 80 KB, and a heap of 512 MB: {found or 'all were taken'}")
