#!/usr/bin/env python3
""""A rollback withdraws an approval", but not that of a held deployment. The next run publishes the shrunken table."""
import re

from common import attempt, broken, df, rows, verdict, write
from clients_record_lib import CHECKED, init


def trial(store, by_deployment):
    init(store, CHECKED)
    df("submit", store, write("first.jsonl", [{"id": i, "text": "a"} for i in range(10)]))
    df("run", store)
    if by_deployment:
        df("deploy", store, "--jar", "Items.jar", "--param", "from=8")
    else:
        df("submit", store, write("second.jsonl", [{"id": i, "deleted": True} for i in range(8)]))
    hold = re.search(r"--hold (\w+)", attempt("run", store).stderr) or broken("nothing was held")
    df("approve", store, "--hold", hold[1])
    df("rollback", store, "--to", "1", "--confirm")
    attempt("run", store)
    return len(rows(store, "items"))


(control := trial("control", False)) == 10 or broken("after the approval of a batch and a rollback, rows:", control)
found = trial("store", True)
verdict(
    found != 10, f"after the approval of a held deployment and a rollback, the next run publishes {found} of 10 rows"
)
