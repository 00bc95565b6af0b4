#!/usr/bin/env python3
"""An export that fails leaves a `.csv` of no bytes. It lacks the header that every CSV needs, but is taken for JSON
Lines without lines. A snapshot then deletes that file's records without a word. The control is the same snapshot
with both files whole."""
from common import attempt, broken, df
from ordinary_files_lib import job, judge, new_store, save, table

store = new_store(job("long id, String name", "id"))
save("dump/north.csv", "id,name\n" + "".join(f"{n},north\n" for n in range(6)))
save("dump/south.csv", "id,name\n7,south\n8,south\n")
df("submit", store, "dump", "--snapshot")
expected = table(store)
if len(expected) != 8:
    broken("the control failed:", expected)
save("dump/south.csv", "")
done = attempt("submit", store, "dump", "--snapshot")
judge(None if done.returncode else table(store), " ".join((done.stdout + done.stderr).split()), expected, r"south\.")
