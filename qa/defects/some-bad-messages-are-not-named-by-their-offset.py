#!/usr/bin/env python3
"""One message among a thousand is bad. It has a time where the others have a number as their order, or it fails a
check whose text has two lines. The source stops, but names no offset, so `skip=` cannot be used. In the control that
message has a fraction as its order. About 30 s."""
import json
from common import attempt, broken, verdict
from sources_lib import Kafka, copier, follow

kafka = Kafka()
JOB = copier(
    more=(
        r'.orderedBy("seen").checkingRecords(it -> it.n() < 0 ? Optional.of("1 problem:\n- n is negative") :'
        r" Optional.empty())"
    )
)


def is_named(name, **odd):
    follow(name, JOB, kafka.create(name, 2))
    records = [{"id": f"k{i}", "n": i, "seen": 1_600_000_000 + i, **(odd if i == 617 else {})} for i in range(1000)]
    for partition, part in enumerate([records[:400], records[400:]]):
        kafka.raw(name, [(it["id"], json.dumps(it)) for it in part], partition=partition)
    done = attempt("source", "sync", name, "src")
    done.returncode or broken(name, "did not stop")
    print(f"{name}:", done.stderr.split("deltaforge: ")[-1].replace("\n", " "))
    return "offset 217 of partition 1" in done.stderr


is_named("control", seen=1.5) or broken("the control")
unnamed = [
    name
    for name, odd in [("order", {"seen": "2020-09-13T12:26:40Z"}), ("check", {"n": -1})]
    if not is_named(name, **odd)
]
verdict(unnamed, f"the failure names no partition and offset in the cases {unnamed}")
