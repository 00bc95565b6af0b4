#!/usr/bin/env python3
"""A store of an earlier release ($OLD) is the root of its own volume, and input/ is a link. After the upgrade it accepts a batch, and is then copied with `cp -a` to the root
of a second volume. Its logs get their mark only with the first run, so the copy is taken for the original, and its clean-up deletes the original's records. In the control
that run comes before the copy. Needs unshare."""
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

OLD = os.environ.get("OLD") or broken("set OLD to the command of an earlier release")

def sh(command):
    if subprocess.run(command, shell=True).returncode:
        broken(command)

def original_after_a_trial(name, runs_first):
    for volume in ("live", "spare", "aside"):
        os.makedirs(f"{name}/{volume}")
        atexit.register(subprocess.run, ["umount", "-q", f"{WORK}/{name}/{volume}"])
    sh(f"mount -t tmpfs none {name}/live && mount -t tmpfs none {name}/spare")
    store, copy, aside = (f"{name}/{volume}" for volume in ("live", "spare", "aside"))
    sh(f"{OLD} init {store} --pipeline Items --jar {JAR} --partitions 2 >/dev/null")
    shutil.move(f"{store}/input", f"{name}/large-disk")
    os.symlink(os.path.abspath(f"{name}/large-disk"), f"{store}/input")
    for day in ("monday", "tuesday"):
        df("submit", store, write("a.jsonl", [dict(id=day, n=1)]))
        if runs_first:
            df("run", store)
        if day == "monday":
            sh(f"cp -a {store}/. {copy}")
        df("run", store)
    sh(f"mount --bind {name}/live {name}/aside && umount {name}/live")
    attempt("submit", copy, write("a.jsonl", [dict(id="trial", n=3)]))
    attempt("run", copy)
    attempt("run", copy, "--mode", "full"), attempt("clean", copy, "--keep", "1")
    done = attempt("export", aside, "--input", "items", "--out", f"{name}/out")
    kept = sorted(json.loads(line)["id"] for file in glob.glob(f"{name}/out/items/*.jsonl") for line in open(file))
    return kept, done.stderr.strip().splitlines()[-2:]

if original_after_a_trial("control", True)[0] != ["monday", "tuesday"]:
    broken("the control lost records")
kept, said = original_after_a_trial("trial", False)
verdict(kept != ["monday", "tuesday"], f"after work on the copy, the original's kept input is {kept}: {said}")
