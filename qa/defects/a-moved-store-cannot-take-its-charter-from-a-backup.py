#!/usr/bin/env python3
"""After a `chmod -R` (or a chown, or a move to another disk) a store jumps, and only logs/charter records that. The file is then damaged, and replaced by that of an
earlier copy, as the error says. From a plain copy, no command works any more; from a backup, kept versions are lost and no backup can be made. The control has no chmod."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2"
JAR = build("Items", """record Item(String id) {}
  public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")), "id"); }""")

def publish(store, id):
    df("submit", store, write("a.jsonl", [dict(id=id)])), df("run", store)

def failures(store, chmod):
    df("init", store, "--pipeline", "Items", "--jar", JAR, "--partitions", "1")
    publish(store, "a")
    df("backup", store, store + "-backup")
    shutil.copytree(store, store + "-copy")
    publish(store, "b")
    if chmod:
        subprocess.run(["chmod", "-R", "g+r", store], check=True)
    publish(store, "c")
    found = []
    for source in ("backup", "copy"):
        os.remove(f"{store}/logs/charter")
        shutil.copy(f"{store}-{source}/logs/charter", f"{store}/logs/charter")
        for command in (["get", store, "items"], ["get", store, "items", "--version", "2"], ["backup", store, f"{store}-after-{source}"]):
            done = attempt(*command)
            if done.returncode:
                found.append(f"with the {source}'s file, `{' '.join(command)}`: {done.stderr.strip().splitlines()[0]}")
    return found

if bad := failures("control", False):
    broken("the control", bad)
bad = failures("store", True)
verdict(bool(bad), "\n  ".join(["a replaced charter:", *bad]))
