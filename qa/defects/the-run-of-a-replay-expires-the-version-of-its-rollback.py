#!/usr/bin/env python3
"""A server keeps versions by their age. After a mistake the operator takes a backup, and rolls back. Later that backup is restored, and the runbook has the rollback
repeated: `run`, and then choose its version from `history`. That `run` expires the version, and 0 is gone too. In the control the restore is made at once."""
from common import *
import time

JOB = ["--pipeline", "Items", "--jar", build("Items", """record Item(String id, long n) {}
  public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")), "id"); }""")]
KEPT_FOR = 60
df("init", "store", *JOB)
server = subprocess.Popen([SCRIPT, "serve", "store", "--port", "0", "--every", "now", "--keep", "2", "--keep-for", f"{KEPT_FOR}s"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
atexit.register(server.kill)
history = lambda store: json.loads(df("history", store, "--json"))["versions"]
for n in (1, 666, 667, 668):
    df("submit", "store", write("batch.jsonl", [dict(id="a", n=n)]), "--id", str(n))
    end = time.time() + 60
    while not history("store") or rows("store", "items") != [dict(id="a", n=n)]:
        time.time() < end or broken("the server does not publish")
df("backup", "store", "backup"), df("rollback", "store", "--to", "1", "--id", "undo")
server.kill()


def replayed(store):
    df("backup", "backup", store), df("run", store)
    earlier = [version["version"] for version in history(store) if version["input_version"] <= 1]
    rollback = attempt("rollback", store, "--to", str(max(earlier, default=0)), "--id", "undo")
    df("run", store)
    return rows(store, "items"), rollback.stderr.strip()


GOOD = [dict(id="a", n=1)]
replayed("control")[0] == GOOD or broken("the control")
time.sleep(KEPT_FOR)
found, refusal = replayed("restored")
verdict(found != GOOD, f"the restored store has {found}. {refusal}")
