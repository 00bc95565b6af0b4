#!/usr/bin/env python3
"""A record goes from A to B and back to A, and the last batch arrives before B is published. So A is a marker, and its
only body is in version 1, while version 2 is the newest. One bit of that body flips in the backup. `verify` passes the
backup, and `restore` refuses it. The control flips a bit of a body that version 2 has, which `verify` finds. A check
and its approval only serve to publish B without the batch after it, as a busy server does all the time."""
import glob
import json
import os
import random
import re
import shutil

from common import WORK, attempt, broken, build, df, verdict, write

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
os.environ["XDG_STATE_HOME"] = f"{WORK}/state-home"


def submit(target, id, records):
    df("submit", target, write(f"sent/{id}.jsonl", records), "--id", id)


def flip(path, offset):
    os.chmod(path, 0o644)
    with open(path, "r+b") as file:
        file.seek(offset)
        byte = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([byte ^ 1]))


build("Items", """record Item(String id, String v) {}
  public void define(Pipeline p) {
    p.output("items", p.input(Input.of("items", Item.class, "id"))
        .map(Item.class, it -> new Item(it.id(), it.v())), "id");
    p.expect("items").shrinksAtMost(0.1);
  }""")
random.seed(1)
A, B, KEPT = (random.randbytes(1500).hex() for _ in range(3))
df("init", "store", "--pipeline", "Items", "--jar", "job.jar", "--partitions", "2")
submit("store", "load", [dict(id="page", v=A)] + [dict(id=f"k{i}", v="a") for i in range(20)])
df("run", "store")
submit("store", "to-b", [dict(id="page", v=B)] + [dict(id=f"k{i}", deleted=True) for i in range(10)])
attempt("run", "store").returncode == 1 or broken("no hold")
submit("store", "back-to-a", [dict(id="page", v=A)] + [dict(id=f"k{i}", deleted=True) for i in range(10, 15)])
hold = re.search(r"--hold ([0-9a-f]{8,})", attempt("approve", "store").stderr) or broken("no hold is named")
df("approve", "store", "--hold", hold[1]), attempt("run", "store")
json.loads(df("status", "store", "--json"))["version"] == 2 or broken("version 2 is not the newest")
df("backup", "store", "sound"), df("verify", "sound")
df("restore", "sound", "sound-restored", "--no-catch-up")


def damaged(name, version):
    """Flips a bit in the body that this version's run wrote, which lies at the start of its largest file."""
    shutil.copytree("sound", name)
    file = max(glob.glob(f"{name}/input/*{version}-*/*"), key=os.path.getsize)
    flip(file, 700)
    return attempt("verify", name), attempt("restore", name, f"{name}-restored", "--no-catch-up")


verify, restore = damaged("control", 2)
(verify.returncode == 1 and restore.returncode) or broken("the control", verify, restore)
verify, restore = damaged("case", 1)
verdict(verify.returncode == 0 and restore.returncode,
        f"verify exits with {verify.returncode}, and restore with {restore.returncode}: {restore.stderr[-300:]}")
