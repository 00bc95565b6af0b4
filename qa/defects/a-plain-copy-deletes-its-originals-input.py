#!/usr/bin/env python3
"""A store's top folders may be links, and the runbook calls `cp` and `rsync` "fine on a stopped store". `cp -a` keeps the link, so both stores
then share input/. The first run on the copy (say, to try a new jar, or to test the restore) takes the original's newer files for dead drafts
of its own, and deletes them. The original has lost published records, which no copy has. In the control input/ is no link.
A fix may refuse to work on the copy; the original must stay whole and go on working."""
from common import *

JAR = build("Items", """record Item(String id, long n) {}
  public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")), "id"); }""")


def original_after_a_trial(store, linked):
    df("init", store, "--pipeline", "Items", "--jar", JAR)
    if linked:
        shutil.move(f"{store}/input", f"{store}-large-folder")
        os.symlink(os.path.abspath(f"{store}-large-folder"), f"{store}/input")
    df("submit", store, write("a.jsonl", [dict(id="monday", n=1)]))
    df("run", store)
    if subprocess.run(["cp", "-a", store, f"{store}-copy"]).returncode:  # No process has the store open.
        broken("cp")
    df("submit", store, write("a.jsonl", [dict(id="tuesday", n=2)]))
    df("run", store)
    attempt("submit", f"{store}-copy", write("a.jsonl", [dict(id="trial", n=3)]))
    attempt("run", f"{store}-copy")
    done = attempt("export", store, "--input", "items", "--out", f"{store}-out")
    kept = sorted(json.loads(line)["id"] for file in glob.glob(f"{store}-out/items/*.jsonl") for line in open(file))
    return kept, done.stderr.strip().splitlines()[-2:]


if original_after_a_trial("control", False)[0] != ["monday", "tuesday"]:
    broken("the control lost records")
kept, said = original_after_a_trial("store", True)
verdict(kept != ["monday", "tuesday"], f"after one run on the copy, the original's kept input is {kept}: {said}")
