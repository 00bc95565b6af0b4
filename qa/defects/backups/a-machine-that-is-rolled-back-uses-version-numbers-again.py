#!/usr/bin/env python3
"""A store's disk is rolled back to a snapshot, and the machine's notes of what it has published are on that disk too. A follower that had seen version 3
gets the changes since another version 3, with no error. In the control the notes are on another disk. Needs root, and mkfs.ext4."""
from common import *

build("Notes", """record Note(String id) {}
  public void define(Pipeline p) { p.output("notes", p.input(Input.of("notes", Note.class, "id")), "id"); }""")


def sh(command):
    if subprocess.run(command, shell=True).returncode:
        broken(command)


def is_misled(disk, notes):
    os.environ["XDG_STATE_HOME"] = f"{WORK}/{notes}"
    store, mount = f"{disk}/store", f"mount -o loop {disk}.img {disk}"

    def publish(*ids):
        for id in ids:
            df("submit", store, write("a.jsonl", [dict(id=id)]), "--id", id)
        return json.loads(df("run", store, "--json"))

    sh(f"mkdir {disk} && truncate -s 40M {disk}.img && mkfs.ext4 -q {disk}.img && {mount}")
    atexit.register(subprocess.run, ["umount", f"{WORK}/{disk}"])
    df("init", store, "--pipeline", "Notes", "--jar", "job.jar", "--partitions", "1")
    publish("a")
    sh(f"umount {disk} && cp {disk}.img snapshot.img && {mount}")
    publish("b")
    seen = publish("c")
    sh(f"umount {disk} && cp snapshot.img {disk}.img && {mount}")
    publish("b", "c"), publish("d"), publish("e")
    changes = attempt("changes", store, "notes", "--from", str(seen["version"]), "--from-id", seen["version_id"])
    changes.returncode == 0 or "version 3" in changes.stderr or broken(changes.stderr)
    return changes.returncode == 0 and '"id":"d"' not in changes.stdout.replace(" ", "")


if is_misled("control", "elsewhere"):
    broken("the control")
verdict(is_misled("machine", "machine/state"), "whether a follower that resumes from version 3 never hears of d")
