#!/usr/bin/env python3
"""Other inbox files are submitted under a used id, with a wildcard that no shell has expanded. The command exits 0
and calls them a duplicate, though the pattern matches none of the first batch's files. The control names the file."""
from common import attempt, broken, df, verdict, write
from fix12_lib import init

init("store")
df("submit", "store", "--id", "daily", write("store/inbox/monday-0.jsonl", [{"id": 1, "text": "monday"}]))
path = write("store/inbox/tuesday-0.jsonl", [{"id": 2, "text": "tuesday"}])
if (control := attempt("submit", "store", "--id", "daily", path)).returncode != 2:
    broken(control)
done = attempt("submit", "store", "--id", "daily", "store/inbox/tuesday-*.jsonl")
verdict(done.returncode == 0, f"submit exits with {done.returncode} for files that it never read: {done.stdout}")
