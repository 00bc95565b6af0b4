#!/usr/bin/env python3
"""input/ is a link to another disk, and the store's volume is cloned block by block. The clone cannot see its original at the marked path. Afterwards the original pins
its first version. A clean-up of the clone deletes that version's input, since a pin leaves no mark on the linked folder. The original notices nothing.
In the control the original stays mounted. Needs root, and mkfs.ext4."""
import os, sys
if not os.environ.get("IN_OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, "-B", *sys.argv], dict(os.environ, IN_OWN_MOUNTS="1"))
from common import *

JAR = build("Items", """record Item(String id) {}
  public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")), "id"); }""")


def sh(command):
    if subprocess.run(command, shell=True).returncode:
        broken(command)


def pinned_after_a_trial(name, is_hidden):
    store, clone, mount = f"{name}/store", f"{name}-clone/store", f"mount -o loop {name}.img {name}"
    sh(f"mkdir {name} {name}-clone && truncate -s 40M {name}.img && mkfs.ext4 -q {name}.img && {mount}")
    atexit.register(subprocess.run, ["umount", "-q", f"{WORK}/{name}", f"{WORK}/{name}-clone"])
    df("init", store, "--pipeline", "Items", "--jar", JAR, "--partitions", "1")
    sh(f"mv {store}/input {name}-large && ln -s {WORK}/{name}-large {store}/input")
    df("submit", store, write("a.jsonl", [dict(id="monday")])), df("run", store)
    for day in range(10):
        df("submit", store, write("a.jsonl", [dict(id=f"{day}-{i}") for i in range(1000)]), "--snapshot", "--confirm"), df("run", store)
    sh(f"umount {name} && cp {name}.img clone-{name}.img && {mount} && mount -o loop clone-{name}.img {name}-clone")
    df("pin", store, "--version", "1")
    sh(f"umount {name}" if is_hidden else "true")
    attempt("clean", clone, "--keep", "1")
    sh(mount if is_hidden else "true")
    done = attempt("export", store, "--input", "items", "--version", "1", "--out", f"{name}-out")
    return sorted(json.loads(line)["id"] for file in glob.glob(f"{name}-out/items/*.jsonl") for line in open(file)), done.stderr.strip()


control = pinned_after_a_trial("control", False)
if control[0] != ["monday"]:
    broken("the control gave", control)
kept, error = pinned_after_a_trial("hidden", True)
verdict(kept != ["monday"], f"after a clean-up of the clone, the input of the original's pinned version is {kept}. {error}")
