#!/usr/bin/env python3
"""The runbook says that OLD "may be damaged, but must have its `logs`". Here OLD has all its logs, and has lost the
kept input and the one file under `ids/` that it wrote after the backup. The producers' files of all published
batches are at hand. One acknowledged batch is pending, and lies whole in OLD. The restored store must get it.

The control keeps `ids/`."""
import os
from common import attempt, broken, df, verdict, write
from operators_tools_lib import lose_newer_input, new_store, ok, said, served

new_store("old")
df("submit", "old", write("first.jsonl", [{"id": "first", "text": "first"}]))
df("run", "old")
df("backup", "old", "backup")
with served("old"):
    for n in range(40):
        lines = [{"id": f"b{n}", "text": "text"}]
        write(f"sent/b{n}.jsonl", lines)
        ok("PUT", f"/inputs/crawl/batches/b{n}", lines)
df("run", "old")
df("submit", "old", write("pending.jsonl", [{"id": "pending", "text": "pending"}]), "--id", "pending")
if not os.listdir("old/ids"):
    broken("no ids were archived")
lose_newer_input("old", "backup")


def restored(new):
    done = attempt("restore", "backup", new, "--catch-up-from", "old", "--batches", "sent")
    attempt("run", new)
    return done, '"pending"' in attempt("get", new, "docs").stdout


done, has_pending = restored("control")
if done.returncode or not has_pending:
    broken("the control failed:", said(done))
print("control: the restored store has the pending batch")
for name in os.listdir("old/ids"):
    os.remove(f"old/ids/{name}")
done, has_pending = restored("case")
# A refusal is right if it names an option that goes on with the batches which the logs still have.
offers_a_way = done.returncode and "--" in done.stderr.replace("--no-catch-up", "")
verdict(not has_pending and not offers_a_way, f"`restore` exits with {done.returncode}: {said(done)}")
