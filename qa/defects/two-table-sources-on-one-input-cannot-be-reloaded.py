#!/usr/bin/env python3
"""Two upstream tables fill one input, and one source loses its position. The operator does what the refusal of
`--reload` says: removes the other source, reloads, adds the other again and reloads it. That last step is refused in
the same way, and the other's rows are gone. In the control, the other source is a folder, whose older files need
`--reload-remaining`. About 50 s."""
import shutil
import time
from common import attempt, broken, df, verdict
from sources_lib import copier, each, follow, items, published, sync

JOB = copier()


def publish(store, **values):
    df("submit", store, items(f"{store}-files/{time.time_ns()}.jsonl", **values)), df("run", store)


def outcome(case):
    store, other = case
    "lost its position" in (sync(store) or "") or broken("the position was not lost")
    if refusal := sync(store, "--reload"):
        print(refusal)
        if "add it again and reload it" not in refusal:
            return refusal
        df("source", "remove", store, "other")
        df("source", "sync", store, "src", "--reload")
        df("source", "add", store, "other", "--from", other)
        reload = "--reload-remaining" if store == "control" else "--reload"
        print(store, "last step:", sync(store, reload, name="other"))
    return published(store)


for name in "east", "west":
    df("init", name, *JOB, "--partitions", "2")
    publish(name, **{name: 1})
CASES = [("control", "west-files"), ("tables", "deltaforge:west#out")]
for store, other in CASES:
    follow(store, JOB, "deltaforge:east#out")
    if attempt("source", "add", store, "other", "--from", other).returncode:
        verdict(False, "a second source beside a table is refused")
    sync(store), sync(store, name="other")
shutil.rmtree("east")
df("init", "east", *JOB, "--partitions", "2")
publish("east", east=2)
control, found = each(outcome, CASES)
RIGHT = {"east": 2, "west": 1}
isinstance(control, str) or control == RIGHT or broken("the control")
verdict(isinstance(found, dict) and found != RIGHT,
        f"after the advised steps the input should be {RIGHT}, and is {found}")
