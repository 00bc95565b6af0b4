#!/usr/bin/env python3
"""An approval is safe to repeat, even once it is published, until a later run is held. Then the repeat is told that
"Nothing was approved", although the approved batch has been published."""
import re

from common import attempt, broken, df, rows, verdict, write
from clients_record_lib import CHECKED, init


def delete(ids):
    df("submit", "store", write("deletes.jsonl", [{"id": i, "deleted": True} for i in ids]))
    return (re.search(r"--hold (\w+)", attempt("run", "store").stderr) or broken("nothing was held"))[1]


init("store", CHECKED)
df("submit", "store", write("first.jsonl", [{"id": i, "text": "a"} for i in range(10)]))
df("run", "store")
hold = delete([0, 1, 2])
df("approve", "store", "--hold", hold)
df("run", "store")
len(rows("store", "items")) == 7 or broken("the approved batch was not published")
attempt("approve", "store", "--hold", hold).returncode == 0 or broken("the repeat fails without a later hold")
delete([3, 4, 5])
repeat = attempt("approve", "store", "--hold", hold)
verdict(
    repeat.returncode != 0,
    f"after a later hold, the repeat of a published approval exits {repeat.returncode}: {repeat.stderr.strip()}",
)
