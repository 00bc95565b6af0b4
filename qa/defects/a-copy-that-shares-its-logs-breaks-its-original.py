#!/usr/bin/env python3
"""The store is the root of its own volume, and logs/ is a link to a faster disk. Its `cp -a` copy is the root of a second volume, so both have one inode number. A copy is
then told by the mark in logs/, but that folder is the shared one. So the copy is not refused: it enters a batch in the original's log and keeps its files to itself.
In the control both are folders within their volumes. Needs unshare."""
import os, sys
if not os.environ.get("IN_OWN_NAMESPACES"):
    os.environ["IN_OWN_NAMESPACES"] = "1"
    if os.system("unshare --mount true"):
        sys.exit(2)
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv])
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2"
JAR = build("Items", """record Item(String id, long n) {}
  public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")), "id"); }""")

def sh(command):
    if subprocess.run(command, shell=True).returncode:
        broken(command)

def original_after_a_trial(name, below):
    for volume in ("live", "spare", "aside"):
        os.makedirs(f"{name}/{volume}")
        atexit.register(subprocess.run, ["umount", "-q", f"{WORK}/{name}/{volume}"])
    sh(f"mount -t tmpfs none {name}/live && mount -t tmpfs none {name}/spare")
    store, copy, aside = (f"{name}/{volume}{below}" for volume in ("live", "spare", "aside"))
    if below:
        os.mkdir(f"{name}/spare/lost+found")
    df("init", store, "--pipeline", "Items", "--jar", JAR, "--partitions", "2")
    shutil.move(f"{store}/logs", f"{name}/fast-disk")
    os.symlink(os.path.abspath(f"{name}/fast-disk"), f"{store}/logs")
    df("submit", store, write("a.jsonl", [dict(id="monday", n=1)]))
    df("run", store)
    sh(f"cp -a {store}/. {copy}")
    sh(f"mount --bind {name}/live {name}/aside && umount {name}/live")
    print(name, "on the copy, submit and run exit with", attempt("submit", copy, write("a.jsonl", [dict(id="trial", n=3)])).returncode, attempt("run", copy).returncode)
    # The trial is over, and the operator does as the original's refusal advises.
    sh(f"rm -rf {copy}/* && touch {aside}/take-over-links")
    said = [attempt("submit", aside, write("a.jsonl", [dict(id="tuesday", n=2)])), attempt("run", aside), attempt("run", aside, "--mode", "full"), attempt("get", aside, "items")]
    print(name, "on the original, submit, run, full run and get exit with", [done.returncode for done in said])
    return sorted(json.loads(line)["id"] for line in said[-1].stdout.splitlines()), said[2].stderr.strip().splitlines()[-1:]

if original_after_a_trial("control", "/store")[0] != ["monday", "tuesday"]:
    broken("the control")
ids, said = original_after_a_trial("trial", "")
verdict(ids != ["monday", "tuesday"], f"after work on the copy, the original shows {ids}: {said}")
