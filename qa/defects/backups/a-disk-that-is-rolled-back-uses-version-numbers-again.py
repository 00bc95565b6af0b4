#!/usr/bin/env python3
"""A store's whole disk is rolled back to a snapshot, with its inodes and times, so the store is exactly what it once was. A follower that had seen version 3
gets the changes since another version 3, with no error. In the control the operator touches the store's mark, as the runbook says. Needs root, and mkfs.ext4."""
from common import *

build("Notes", """record Note(String id) {}
  public void define(Pipeline p) { p.output("notes", p.input(Input.of("notes", Note.class, "id")), "id"); }""")
STORE = "disk/store"


def sh(command):
    if subprocess.run(command, shell=True).returncode:
        broken(command)


def publish(*ids):
    for id in ids:
        df("submit", STORE, write("a.jsonl", [dict(id=id)]), "--id", id)
    return json.loads(df("run", STORE, "--json"))["version"]


def is_misled(then):
    sh(f"umount disk && cp snapshot.img disk.img && mount -o loop disk.img disk && {then}")
    publish("b", "c"), publish("d")
    newest = publish("e")
    changes = attempt("changes", STORE, "notes", "--from", str(seen), "--to", str(newest))
    return changes.returncode == 0 and '"id":"d"' not in changes.stdout.replace(" ", "")


sh("mkdir disk && truncate -s 40M disk.img && mkfs.ext4 -q disk.img && mount -o loop disk.img disk")
atexit.register(subprocess.run, ["umount", f"{WORK}/disk"])
df("init", STORE, "--pipeline", "Notes", "--jar", "job.jar", "--partitions", "1")
publish("a")
sh("umount disk && cp disk.img snapshot.img && mount -o loop disk.img disk")
publish("b")
seen = publish("c")
if is_misled(f"touch {STORE}/logs/original-*"):
    broken("the control")
verdict(is_misled("true"), f"whether a follower that resumes from version {seen} never hears of d")
