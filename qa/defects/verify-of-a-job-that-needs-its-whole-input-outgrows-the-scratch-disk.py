#!/usr/bin/env python3
"""Each record names another, and the job insists that this exists, as it does in the version. `verify` fills a small
scratch disk and goes in slices. The job fails on the first, and the rest at once does not fit. The controls
verify with a large disk, and with the small disk a job that does not insist."""
from common import broken, verdict
from slices_lib import scratch, told, wide_store

JOIN = """p.output("parents", docs.groupBy(Long.class, Doc::parent).leftJoin("find", docs.groupBy(Long.class, Doc::id),
    Row.class, (doc, parent) -> new Row("" + doc.id(), parent.%s.id())), "key");"""
records = [dict(id=i, parent=i // 2) for i in range(1500)]
wide_store("control", "long id, long parent", JOIN % "orElse(doc)", records)
wide_store("store", "long id, long parent", JOIN % "orElseThrow()", records)
small = scratch("small", "64m")
for code, text in told("verify", "store", env=scratch("large", "1g")), told("verify", "control", env=small):
    if code:
        broken("a control failed:", text)
code, text = told("verify", "store", env=small)
verdict(code, f"verify exits with {code}: {text[:900]}")
