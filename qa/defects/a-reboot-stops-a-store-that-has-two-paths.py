#!/usr/bin/env python3
"""A store with a linked input/ is reached by two paths: the server's bind mount, as in a container, and the host's, which the operator's commands use. A reboot gives
the disk another device number. Nothing is copied, moved or renamed, yet the store refuses the server's path. In the control the number stays. Needs root, and mkfs.ext4."""
import os, sys
if not os.environ.get("IN_OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, "-B", *sys.argv], dict(os.environ, IN_OWN_MOUNTS="1"))
from common import *

JAR = build("Items", """record Item(String id) {}
  public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")), "id"); }""")


def sh(command):
    done = subprocess.run(command, shell=True, stdout=subprocess.PIPE, text=True)
    return broken(command) if done.returncode else done.stdout.strip()


def after_a_reboot(name, renumbers):
    host, bound = f"{name}/store", f"{name}-bound/store"
    sh(f"mkdir {name} {name}-bound && truncate -s 60M {name}.img && mkfs.ext4 -q {name}.img")
    disks = [sh(f"losetup -f --show {name}.img") for _ in range(2)]
    atexit.register(subprocess.run, f"umount -q {WORK}/{name}-bound {WORK}/{name}; losetup -d {' '.join(disks)}", shell=True)
    boot = lambda disk: sh(f"mount {disk} {name} && mount --bind {name} {name}-bound")
    boot(disks[0])
    df("init", host, "--pipeline", "Items", "--jar", JAR, "--partitions", "1")
    sh(f"mv {host}/input {name}-large && ln -s {WORK}/{name}-large {host}/input")
    df("submit", bound, write("a.jsonl", [dict(id="a")])), df("run", bound)
    df("submit", host, write("a.jsonl", [dict(id="by the operator")]))
    sh(f"umount {name}-bound {name} && blockdev --flushbufs {' '.join(disks)}")
    boot(disks[renumbers])
    return attempt("run", bound)


after_a_reboot("control", False).returncode == 0 or broken("the control")
run = after_a_reboot("rebooted", True)
verdict(run.returncode != 0, f"after the reboot: {run.stderr.strip() or run.stdout.strip()}")
