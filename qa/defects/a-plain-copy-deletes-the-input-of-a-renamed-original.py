#!/usr/bin/env python3
"""input/ is a link, and the store has written under this release, so that folder is marked. There is an earlier `cp -a` copy. The operator renames
the store (to relocate it, or to set it aside while trying the copy). The mark names a path, so the copy now takes the folder over, and its first
run deletes the renamed store's newer records, which no copy has. In the control the store keeps its name. A fix may refuse to work on the copy."""
from common import *

JAR = build("Items", """record Item(String id, long n) {}
  public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")), "id"); }""")


def original_after_a_trial(store, later_name):
    df("init", store, "--pipeline", "Items", "--jar", JAR)
    shutil.move(f"{store}/input", f"{store}-large-folder")
    os.symlink(os.path.abspath(f"{store}-large-folder"), f"{store}/input")
    for day in ("monday", "tuesday"):
        df("submit", store, write("a.jsonl", [dict(id=day, n=1)]))
        df("run", store)
        if day == "monday" and subprocess.run(["cp", "-a", store, f"{store}-copy"]).returncode:
            broken("cp")
    os.rename(store, later_name)
    attempt("submit", f"{store}-copy", write("a.jsonl", [dict(id="trial", n=3)]))
    attempt("run", f"{store}-copy")
    attempt("run", f"{store}-copy", "--mode", "full"), attempt("clean", f"{store}-copy", "--keep", "1")
    done = attempt("export", later_name, "--input", "items", "--out", f"{store}-out")
    kept = sorted(json.loads(line)["id"] for file in glob.glob(f"{store}-out/items/*.jsonl") for line in open(file))
    return kept, done.stderr.strip().splitlines()[-2:]


if original_after_a_trial("control", "control")[0] != ["monday", "tuesday"]:
    broken("the control lost records")
kept, said = original_after_a_trial("store", "store-aside")
verdict(kept != ["monday", "tuesday"], f"after one run on the copy, the renamed original's kept input is {kept}: {said}")
