#!/usr/bin/env python3
"""The servers kept versions by age, and the replay has no pin. Its grace must not count from when the copy was begun: if the copy and the batches of the replay take
longer than --keep-for, or the backup is put in place with `cp -a`, its first `run` would then expire the version of the rollback. In the control the replay is quick."""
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
    df("run", store)
    rollback = attempt("rollback", store, "--to", "1", "--id", "undo")
    df("run", store)
    return rows(store, "items") == [dict(id="a", n=1)], rollback.stderr.strip()


df("backup", "backup", "slow")
time.sleep(KEPT_FOR)
df("backup", "backup", "control")
replayed("control")[0] or broken("the control")
subprocess.run(["cp", "-a", "backup", "copied"], check=True)
found = {store: replayed(store) for store in ("slow", "copied")}
verdict(not all(is_right for is_right, _ in found.values()), found)
