#!/usr/bin/env python3
"""A store without a server is upgraded, and a new job with a bug is deployed before this release's first run (or was waiting at the upgrade).
A new job that fails should leave the old one live. But the deployment stays `building` for ever, every `run` fails with the new job, no batch is
published, and the error advises to quarantine a sound record. In the control one run comes between the upgrade and the deployment.
Needs $OLD_C24BA823, the command of that commit."""
from common import *

OLD = os.environ.get("OLD_C24BA823") or broken("set OLD_C24BA823")
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2"
JOB = """record Item(String id, long n) {}
  public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")).map(Item.class, i -> new Item(i.id(), %s)), "id"); }"""
GOOD, BAD = build("Items", JOB % "i.n()", "good.jar"), build("Items", JOB % "100 / i.n()", "bad.jar")

def after_three_runs(store, runs_first):
    for args in (["init", store, "--pipeline", "Items", "--jar", GOOD], ["submit", store, write("a.jsonl", [dict(id="a", n=0)])], ["run", store]):
        if subprocess.run([OLD, *args], capture_output=True).returncode:
            broken("the previous build failed at", args)
    if runs_first:
        df("run", store)
    df("deploy", store, "--jar", BAD)
    df("submit", store, write("b.jsonl", [dict(id="b", n=1)]))
    exits = [attempt("run", store).returncode for _ in range(3)]
    return exits, json.loads(df("status", store, "--json"))["deployment"]["state"], sorted(row["id"] for row in rows(store, "items"))

if after_three_runs("control", True)[1:] != ("failed", ["a", "b"]):
    broken("the control's old job did not go on")
exits, state, keys = after_three_runs("store", False)
verdict((state, keys) != ("failed", ["a", "b"]), f"three runs exited with {exits}, the deployment is {state}, and the table has {keys}")
