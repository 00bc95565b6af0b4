#!/usr/bin/env python3
"""`restore --take-over --salvage DIR` ends with 0, and the power fails a moment later. The steps and the records are
durable, but lost-keys.INPUT.jsonl is empty, so nobody knows which records to send again. Needs root and mkfs.ext4."""
import fcntl
import glob
import os
import struct
import subprocess
from common import broken, build, df, verdict, write

EXT4_IOC_SHUTDOWN = 0x8004587D
WITHOUT_FLUSH = 2

build(
    "J",
    """public record D(String id, String body) {}
  public void define(Pipeline p) { p.output("docs", p.input(Input.of("docs", D.class, "id")), "id"); }""",
)


def shell(command: str) -> None:
    if subprocess.run(command, shell=True).returncode:
        broken(command)


def keys_left(name: str, cuts_power: bool) -> int:
    shell(f"mkdir {name} && truncate -s 64M {name}.img && mkfs.ext4 -q {name}.img && mount -o loop {name}.img {name}")
    old, backup, out = f"{name}/old", f"{name}/backup", f"{name}/out"
    df("init", old, "--pipeline", "J", "--jar", "job.jar", "--partitions", "1")
    df("submit", old, write("1.jsonl", [{"id": f"a{n}", "body": ""} for n in range(50)]))
    df("run", old)
    df("backup", old, backup)
    df("submit", old, write("2.jsonl", [{"id": f"b{n}", "body": "x"} for n in range(5)]))
    df("run", old)
    for file in glob.glob(f"{old}/input/2-*/*"):
        os.remove(file)
    shell(f"sync -f {name}")
    df("restore", backup, f"{name}/new", "--catch-up-from", old, "--take-over", "--salvage", out)
    if cuts_power:
        if not os.path.ismount(name):
            broken("not our disk")
        disk = os.open(name, os.O_RDONLY)
        fcntl.ioctl(disk, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSH))
        os.close(disk)
    shell(f"umount {name} && mount -o loop {name}.img {name}")
    with open(f"{out}/lost-keys.docs.jsonl") as keys:
        left = len(keys.readlines())
    shell(f"umount {name}")
    return left


if keys_left("control", False) != 5:
    broken("the control lists other keys")
verdict(keys_left("case", True) != 5, "whether the list of lost keys outlasts a loss of power")
