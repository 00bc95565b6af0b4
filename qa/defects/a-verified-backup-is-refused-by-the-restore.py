#!/usr/bin/env python3
"""One bit of a backup rots, in input that only an older version names. `verify` passes it, as it reads only the newest version. The runbook's restore,
`backup BACKUP NEW`, now reads every kept version's input, and so refuses: a backup that passes `verify` cannot be restored, although its newest
version and its batches are sound. The control has no damage. It also passes if `verify` fails."""
from common import *

build("Copy", 'record Item(long id, String text) {} public void define(Pipeline p) { p.output("items", p.input(Input.of("in", Item.class, "id")), "id"); }')
df("init", "store", "--pipeline", "Copy", "--jar", "job.jar", "--partitions", "1")
for _ in range(8):
    df("submit", "store", write("batch.jsonl", [dict(id=1, text=os.urandom(2000).hex())]))
    df("run", "store")
df("backup", "store", "monday")
df("verify", "monday"), df("backup", "monday", "control")
df("clean", "control", "--keep", "1")
old = [it for it in sorted(glob.glob("monday/input/*/*.seg")) if not os.path.exists(it.replace("monday", "control", 1))] or broken("the newest version names every file")
data = bytearray(open(old[0], "rb").read())
data[len(data) // 2] ^= 1
open(old[0], "wb").write(data)
verified, restored = attempt("verify", "monday"), attempt("backup", "monday", "restored")
verdict(verified.returncode == 0 and restored.returncode != 0, f"verify exits {verified.returncode}, and the restore {restored.returncode}: {restored.stderr.strip()[:300]}")
