#!/usr/bin/env python3
"""Each record names another, and the job insists that this exists, as it does in the version. `verify` fills a small
scratch disk. It must name the way out, write nothing to the store, and pass with `--scratch`."""
import glob

from common import broken, small_disk, told, verdict
from slices_lib import scratch, wide_store

JOIN = """p.output("parents", docs.groupBy(Long.class, Doc::parent).leftJoin("find", docs.groupBy(Long.class, Doc::id),
    Row.class, (doc, parent) -> new Row("" + doc.id(), parent.%s.id())), "key");"""
records = [dict(id=i, parent=i // 2) for i in range(1500)]
wide_store("store", "long id, long parent", JOIN % "orElseThrow()", records)
small, before = scratch("small", "64m"), glob.glob("store/**", recursive=True)
code, text = told("verify", "store", env=small)
if not code:
    broken("the check fits the small disk")
if "--scratch" not in text or glob.glob("store/**", recursive=True) != before:
    verdict(True, f"verify has changed the store, or names no way out: {text[:900]}")
code, text = told("verify", "store", "--scratch", small_disk("large", "1g"), env=small)
verdict(code, f"with --scratch, verify exits with {code}: {text[:900]}")
