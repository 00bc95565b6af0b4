#!/usr/bin/env python3
"""A run is at work on the batch 'good' when a wrong snapshot is accepted, and the nightly backup is made. That run's version is the last good one, and the
operator rolls back to it. Later the store is restored. The runbook says to `run` after the last batch that the rollback is to keep, and to roll back to that
version. But the copy has the snapshot pending too, so that run publishes both, and a rollback to it undoes nothing. This follows the runbook's step for that
case, and must get the original's rows. In the control the backup is made just before the snapshot."""
from common import *
import time

jar = build("Items", """record Item(String id) {}
  public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")), "id"); }""")
ids = lambda store: sorted(row["id"] for row in rows(store, "items"))
run = lambda store: json.loads(df("run", store, "--json"))
first, good, wrong = (write(f"{name}.jsonl", [{"id": f"{name}-{i}"} for i in range(n)]) for name, n in (("first", 3), ("good", 2), ("wrong", 1)))
send_good = lambda store: df("submit", store, good, "--id", "good", "--json")
send_wrong = lambda store: df("submit", store, wrong, "--id", "wrong", "--snapshot", "--confirm")


def life(name, backup_has_the_mistake):
    store, backup, restored = f"{name}/store", f"{name}/backup", f"{name}/restored"
    df("init", store, "--pipeline", "Items", "--jar", jar)
    df("submit", store, first, "--id", "first")
    run(store)
    send_good(store)
    slow = subprocess.Popen([SCRIPT, "run", store, "--json"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    while slow.poll() is None and not glob.glob(f"{store}/*/2-*/*.seg"):
        time.sleep(.001)
    slow.send_signal(19)  # Stands for a run that takes a while.
    try:
        backup_has_the_mistake or df("backup", store, backup)
        send_wrong(store)
        backup_has_the_mistake and df("backup", store, backup)
    finally:
        slow.send_signal(18)
    last_good = json.loads(slow.communicate()[0])
    last_good["input_version"] == 2 and json.loads(df("status", backup, "--json"))["version"] == 1 or broken("the run was not caught at work")
    run(store)
    df("rollback", store, "--to", str(last_good["version"]), "--id", "undo", "--confirm")
    run(store)

    df("backup", backup, restored)
    wanted = json.loads(send_good(restored))["input_version"]
    run(restored)
    target = max((it for it in json.loads(df("history", restored, "--json"))["versions"] if it["input_version"] <= wanted), key=lambda it: it["version"])
    send_wrong(restored)
    run(restored)
    df("rollback", restored, "--to", str(target["version"]), "--id", "undo", "--confirm")
    if target["input_version"] < wanted:
        df("submit", restored, good, "--id", "good-again")
    run(restored)
    return ids(restored) != ids(store) and f"the original had {ids(store)}, and the restored store has {ids(restored)}"


life("control", False) and broken("the control")
difference = life("case", True)
verdict(bool(difference), difference or "the replay gave the original's rows")
