#!/usr/bin/env python3
"""A backup holds a pending batch from the inbox. The broken store is deleted and the backup is restored on the same ext4 disk, which hands out the freed
inode numbers again. A file that gets its old number, with a new time, is taken for one that changed after it was read. So once the batch is published
that file comes back as inbox/unaccepted-…-rest-…, which the runbook says to submit: that applies it twice, over newer records.
In the control the old store is kept, so no number is reused. Needs root, for a file system of its own."""
from common import *
import random

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2"
JAR = build("Items", """record Item(String id, long n) {}
  public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")), "id"); }""")
os.mkdir("disk")
if subprocess.run("truncate -s 128M image && mkfs.ext4 -q image && mount -o loop image disk", shell=True).returncode:
    broken("needs root and ext4")
atexit.register(subprocess.run, ["umount", WORK + "/disk"])

def inodes(store):
    return {(os.path.basename(file), os.stat(file).st_ino) for file in glob.glob(f"{store}/uploads/*/*/*.jsonl") + glob.glob(f"{store}/inbox/day/*.jsonl")}

def restore(seed, deletes):
    for old in glob.glob("disk/s*") + glob.glob("backup"):
        shutil.rmtree(old)
    df("init", "disk/store", "--pipeline", "Items", "--jar", JAR, "--partitions", "2")
    for i in random.Random(seed).sample(range(50), 50):  # Workers finish in any order.
        write(f"disk/store/inbox/day/part-{i:02}.jsonl", [dict(id=f"k{i}", n=1)])
    before = inodes("disk/store")
    df("submit", "disk/store", "disk/store/inbox/day", "--id", "day")
    df("backup", "disk/store", "backup")
    if deletes:
        shutil.rmtree("disk/store")
    df("backup", "backup", "disk/store-restored")
    reused = before & inodes("disk/store-restored")
    df("run", "disk/store-restored")
    if len(rows("disk/store-restored", "items")) != 50:
        broken("the batch was not published")
    return reused, glob.glob("disk/store-restored/inbox/unaccepted-*/*")

if restore(0, False)[1]:
    broken("files came back in the control")
for seed in range(12):
    reused, returned = restore(seed, True)
    if reused or returned:
        verdict(bool(returned), f"in restore number {seed + 1}, {len(reused)} of 50 files got their old inode, and these published files came back: {returned}")
broken("no inode was reused")
