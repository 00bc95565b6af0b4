#!/usr/bin/env python3
"""Two upstream tables fill one input, and one source loses its position. Its reload must ask before it deletes the
other's rows, and a replay of the other must bring them back. In the control, the other source is a folder. About
50 s."""
import shutil
import time
from common import attempt, broken, df, verdict
from sources_lib import copier, each, follow, items, published, sync

JOB = copier()


def publish(store, **values):
    df("submit", store, items(f"{store}-files/{time.time_ns()}.jsonl", **values)), df("run", store)


def outcome(case):
    store, _ = case
    "lost its position" in (sync(store) or "") or broken("the position was not lost")
    if "--reload --confirm overwrite" not in (sync(store, "--reload") or ""):
        return published(store)
    df("source", "sync", store, "src", "--reload", "--confirm=overwrite")
    print(store, "last step:", sync(store, "--replay", "--confirm=overwrite", name="other"))
    return published(store)


for name in "east", "west":
    df("init", name, *JOB, "--partitions", "2")
    publish(name, **{name: 1})
CASES = [("control", "west-files"), ("tables", "deltaforge:west#out")]
for store, other in CASES:
    follow(store, JOB, "deltaforge:east#out")
    if attempt("source", "add", store, "other", "--from", other).returncode:
        verdict(False, "a second source beside a table is refused")
    sync(store), sync(store, "--replay", "--confirm=overwrite", name="other")
shutil.rmtree("east")
df("init", "east", *JOB, "--partitions", "2")
publish("east", east=2)
control, found = each(outcome, CASES)
RIGHT = {"east": 2, "west": 1}
control == RIGHT or broken("the control")
verdict(found != RIGHT, f"after the advised steps the input should be {RIGHT}, and is {found}")
