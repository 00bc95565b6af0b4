#!/usr/bin/env python3
"""A field is widened from long to BigDecimal. 100.00 that is accepted between `deploy` and the cutover is kept as 100
for good, although batches then keep the fields of both jobs, and decimals keep their scale."""
from common import broken, df, verdict
from leads_lib import copier, publish, show

OLD, NEW = copier(), copier("String id, java.math.BigDecimal n", jar="new.jar")
with open("b.jsonl", "w") as out:
    out.write('{"id": "tea", "n": 100.00}\n')


def keeps_scale(store, is_live):
    df("init", store, *OLD)
    publish(store, tea=1)
    df("deploy", store, *NEW)
    if is_live:
        df("run", store)
    if show("submit", store, "b.jsonl").returncode:
        df("run", store)
        df("submit", store, "b.jsonl")
    df("run", store)
    return "100.00" in show("get", store, "out").stdout


if not keeps_scale("control", True):
    broken("the control")
verdict(not keeps_scale("store", False), "the new job must get 100.00, as a run from scratch over that batch does")
