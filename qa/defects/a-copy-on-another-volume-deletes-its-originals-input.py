#!/usr/bin/env python3
"""The store is the root of its own volume, as in a container, and input/ is a link to a larger disk. Its `cp -a` copy is the root of a second volume. The roots of two
volumes have one inode number (2 on ext4, 128 on XFS, 256 on Btrfs, 1 on tmpfs), and that is all the mark knows. So once the original is mounted elsewhere, or is not seen
from the copy's container, the copy's clean-up deletes the original's records once its versions expire. In the control both are folders within their volumes. Needs unshare."""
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
    shutil.move(f"{store}/input", f"{name}/large-disk")
    os.symlink(os.path.abspath(f"{name}/large-disk"), f"{store}/input")
    for day in ("monday", "tuesday"):
        df("submit", store, write("a.jsonl", [dict(id=day, n=1)]))
        df("run", store)
        if day == "monday":
            sh(f"cp -a {store}/. {copy}")
    sh(f"mount --bind {name}/live {name}/aside && umount {name}/live")
    attempt("submit", copy, write("a.jsonl", [dict(id="trial", n=3)]))
    attempt("run", copy)
    attempt("run", copy, "--mode", "full"), attempt("clean", copy, "--keep", "1")
    done = attempt("export", aside, "--input", "items", "--out", f"{name}/out")
    kept = sorted(json.loads(line)["id"] for file in glob.glob(f"{name}/out/items/*.jsonl") for line in open(file))
    return kept, done.stderr.strip().splitlines()[-2:]

if original_after_a_trial("control", "/store")[0] != ["monday", "tuesday"]:
    broken("the control lost records")
kept, said = original_after_a_trial("trial", "")
verdict(kept != ["monday", "tuesday"], f"after work on the copy, the original's kept input is {kept}: {said}")
