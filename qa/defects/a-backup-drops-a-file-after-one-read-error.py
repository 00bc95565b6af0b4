#!/usr/bin/env python3
"""One passing read error (EIO, once) on a derived file that only older versions need. `backup` does not read it again: it leaves the file out, says nothing
and exits 0. `verify` passes the copy, but kept versions, also a pinned one, cannot be read from it, and no run brings them back (a backup that
exits 0 must be whole). The original is sound. The control injects nothing. Needs strace."""
from common import *

shutil.which("strace") or broken("needs strace")
build("Items", 'record Item(long id, String text) {} public void define(Pipeline p) { p.output("items", p.input(Input.of("in", Item.class, "id")), "id"); }')
df("init", "store", "--pipeline", "Items", "--jar", "job.jar", "--partitions", "1")
for n in (1, 2):
    df("submit", "store", write("a.jsonl", [dict(id=n, text="x")]))
    df("run", "store", "--mode", "full")
df("pin", "store", "--version", "1")
read = lambda store: attempt("get", store, "items", "--version", "1")
df("backup", "store", "control")
read("control").stdout == read("store").stdout != "" or broken("the control")
for n, file in enumerate(glob.glob(f"{WORK}/store/state/1-*/*.seg")):
    calls = "read,pread64,sendfile,copy_file_range"
    done = subprocess.run(["strace", "-f", "--seccomp-bpf", "-o", "trace", "-P", file, "-e", f"trace={calls}", "-e", f"inject={calls}:error=EIO:when=1",
                           SCRIPT, "backup", f"{WORK}/store", f"copy-{n}"], capture_output=True, text=True)
    "INJECTED" in open("trace").read() or broken("nothing was injected", done.stderr)
    said = done.stdout + done.stderr
    if done.returncode == 0 and (got := read(f"copy-{n}")).returncode and os.path.basename(file) not in said:
        verdict(True, f"after {open('trace').read().count('INJECTED')} read error, backup exits 0 and names no file; verify exits {attempt('verify', f'copy-{n}').returncode}; "
                      f"the pinned version 1 of the copy: {got.stderr.strip()[:150]}")
verdict(False, "each backup failed, was whole, or named what it left out")
