#!/usr/bin/env python3
"""A disk begins to fail: one file under state/ gives read errors. The operator does what the runbook says, `run --mode full`, so the newest version is
sound again, and `verify` passes. But every `backup` fails on that file for as long as the old version is kept, although it can be computed again,
and although a backup succeeds if the same file is simply missing, which is the control. Needs strace, for the read errors."""
from common import *

if not shutil.which("strace"):
    broken("needs strace")
JAR = build("Items", """record Item(String id, long n) {}
  public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")), "id"); }""")

def backup(store, missing):
    df("init", store, "--pipeline", "Items", "--jar", JAR)
    df("submit", store, write("a.jsonl", [dict(id="a", n=1)]))
    df("run", store)
    bad = os.path.realpath(glob.glob(f"{store}/state/*/*.seg")[0])
    if missing:
        os.remove(bad)
    failing = lambda *args: subprocess.run(["strace", "-f", "--seccomp-bpf", "-o", "/dev/null", "-P", bad, "-e", "trace=read,pread64,mmap,sendfile,copy_file_range",
                                            "-e", "inject=read,pread64,sendfile,copy_file_range:error=EIO", SCRIPT, *args], capture_output=True, text=True)
    if failing("run", store, "--mode", "full").returncode or failing("verify", store).returncode:
        broken("the full run did not repair the store")
    done = failing("backup", store, store + "-copy")
    return done.returncode or attempt("verify", store + "-copy").returncode, done.stderr.strip()[-250:]

if backup("control", True)[0]:
    broken("the control failed")
code, said = backup("store", False)
verdict(code != 0, f"the backup of a store that passes verify exits {code}: {said}")
