#!/usr/bin/env python3
"""The backup has the batch 'good' and a mistake both pending. Afterwards a job that lacks the field `colour` goes live, the mistake is rolled back, and a third job
brings the field back. The runbook's restore said to roll back further and then to send 'good' once more. But by then the second job is live, so 'good' loses its
colour. `replay` does what the runbook says now. In the control the backup is made just before the mistake."""
from common import *
import time

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
job = lambda name, fields: build("Items", f"""record Item(String id{fields}) {{}}
  public void define(Pipeline p) {{ p.output("{name}", p.input(Input.of("items", Item.class, "id")), "id"); }}""", f"{name}.jar")
first, second, third = job("first", ", Optional<String> colour"), job("second", ""), job("third", ", Optional<String> colour")
submit = lambda store, id, again="": json.loads(df("submit", store, write(f"{id}.jsonl", [{"id": id, "colour": "red"}]), "--id", id + again, "--json"))
run = lambda store: json.loads(df("run", store, "--json"))
go_live = lambda store, jar: (df("deploy", store, "--jar", jar), run(store))
colours = lambda store: {row["id"]: row["colour"] for row in rows(store, "third")}

df("init", "store", "--pipeline", "Items", "--jar", first)
submit("store", "old")
run("store")
submit("store", "good")
slow = subprocess.Popen([SCRIPT, "run", "store", "--json"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
while slow.poll() is None and not glob.glob("store/*/2-*/*.seg"):
    time.sleep(.001)
slow.send_signal(19)  # Stands for a run that takes a while.
try:
    df("backup", "store", "before")
    submit("store", "wrong")
    df("backup", "store", "after")
finally:
    slow.send_signal(18)
json.loads(slow.communicate()[0])["input_version"] == 2 and json.loads(df("status", "after", "--json"))["version"] == 1 or broken("the run was not caught at work")
go_live("store", second)
df("rollback", "store", "--to", "2", "--id", "undo", "--confirm")
go_live("store", third)


runbook = open(os.path.join(os.path.dirname(SOURCE), "../../docs/operations/runbook.md")).read()


def replay(backup):
    store = f"restored-{backup}"
    df("backup", backup, store)
    pending = [it["id"] for it in sorted(json.loads(df("batches", store, "--json"))["batches"], key=lambda it: it["input_version"]) if it["pending"]]
    if "separate them first, before any `deploy` or `run`" in runbook and "good" in pending[:-1]:
        df("rollback", store, "--to", str(json.loads(df("status", store, "--json"))["version"]), "--confirm")
        for id in pending:
            submit(store, id, "-again")
            if id == "good":
                kept = run(store)["version"]
        submit(store, "good"), submit(store, "wrong")
        go_live(store, second)
        df("rollback", store, "--to", str(kept), "--id", "undo", "--confirm")
        go_live(store, third)
        return colours(store)
    wanted = submit(store, "good")["input_version"]
    run(store)
    target = max((it for it in json.loads(df("history", store, "--json"))["versions"] if it["input_version"] <= wanted), key=lambda it: it["version"])
    submit(store, "wrong")
    go_live(store, second)
    df("rollback", store, "--to", str(target["version"]), "--id", "undo", "--confirm")
    if target["input_version"] < wanted:
        submit(store, "good", "-again")
    go_live(store, third)
    return colours(store)


original = colours("store")
replay("before") == original or broken("the control")
restored = replay("after")
verdict(restored != original, f"the original had {original}, and the restored store has {restored}")
