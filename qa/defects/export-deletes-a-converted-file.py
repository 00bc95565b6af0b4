#!/usr/bin/env python3
"""An export must be refused if it would delete a file that no export wrote."""
from common import *

jar = build("Items", """record Item(long id, String text) {}
  public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")), "id"); }""")
df("init", "store", "--pipeline", "Items", "--jar", jar, "--partitions", "2")
df("submit", "store", write("a.jsonl", [dict(id=1, text="a")]))
df("run", "store")

def survives(out, name_of):
    df("export", "store", "--out", out)
    own = name_of(glob.glob(f"{out}/items/*.jsonl")[0])
    with open(own, "w") as file:
        file.write("id,text,reviewed\n1,a,yes\n")
    done = attempt("export", "store", "--out", out)
    print(f"{own}: the next export exits with {done.returncode}, and the file is {'there' if os.path.exists(own) else 'gone'}")
    return os.path.exists(own)

if not survives("control", lambda exported: os.path.dirname(exported) + "/items.csv"):
    broken("the control")
verdict(not survives("out", lambda exported: exported.removesuffix(".jsonl") + ".csv"), "a CSV file that the user made beside the exported file, under the same stem")
