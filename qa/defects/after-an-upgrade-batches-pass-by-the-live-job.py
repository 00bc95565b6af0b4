#!/usr/bin/env python3
"""After an upgrade, and until this release's first version, batches take no notice of the live job while another is being built. If that deployment is
cancelled or fails, the live job goes on. Then it publishes a record that its own check refuses; and a batch without --input has gone to an input that only
the other job had, so no table ever shows it. In the control one run comes between the upgrade and the deployment.
Needs $OLD_C24BA823, the command of that commit."""
from common import *

OLD = os.environ.get("OLD_C24BA823") or broken("set OLD_C24BA823")
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2"
JOB = """record Item(String id, long n) {}
  public void define(Pipeline p) { p.output("items", p.input(Input.of("%s", Item.class, "id")%s), "id"); }"""
LIVE = build("Items", JOB % ("items", '.checkingRecords(r -> r.n() < 0 ? Optional.of("negative") : Optional.empty())'), "live.jar")
LAX, RENAMED = build("Items", JOB % ("items", ""), "lax.jar"), build("Items", JOB % ("things", ""), "renamed.jar")

for args in (["init", "base", "--pipeline", "Items", "--jar", LIVE, "--partitions", "2"], ["submit", "base", write("a.jsonl", [dict(id="a", n=1)])], ["run", "base"]):
    if subprocess.run([OLD, *args], capture_output=True).returncode:
        broken("the previous build failed at", args)

def outcome(store, runs_first, jar, record):
    """Returns whether the record was accepted during the deployment, and whether the live job published it."""
    shutil.copytree("base", store)
    if runs_first:
        df("run", store)
    df("deploy", store, "--jar", jar)
    accepted = attempt("submit", store, write("b.jsonl", [record])).returncode == 0
    df("cancel", store, "--deployment")
    df("run", store)
    return accepted, record in rows(store, "items")

def problems(name, runs_first):
    found = []
    if outcome(name + "-check", runs_first, LAX, dict(id="b", n=-1))[1]:
        found.append("the live job published a record that its check refuses")
    if outcome(name + "-input", runs_first, RENAMED, dict(id="b", n=2)) == (True, False):
        found.append("an accepted batch without --input is in no table")
    return found

if problems("control", True):
    broken("the control failed")
found = problems("store", False)
verdict(bool(found), "; ".join(found) or "the live job's checks and inputs counted")
