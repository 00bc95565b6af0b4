#!/usr/bin/env python3
"""The manual says that `sink sync --reload` repairs the loss of the tables' folders `_deltaforge`. The checkpoint's
table has such a folder too, and only a sink's very first step makes it. So if all of them are lost, every later step
fails, and so does every reload. In the control the files are deleted, and the empty folders stay."""
import glob
import os
import shutil
from common import WORK, broken, build, df, verdict
from sinks_lib import new_store, publish, sync

build(
    "Items",
    """record Item(long id, long n) {}
  public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")), "id"); }""",
)


def failure_of_reload(name, keeps_folders):
    new_store(name, "Items", f"iceberg:{WORK}/lake-{name}")
    publish(name, [dict(id=i, n=1) for i in range(10)])
    df("sink", "sync", name, "out")
    for folder in glob.glob(f"lake-{name}/deltaforge/*/_deltaforge"):
        shutil.rmtree(folder)
        if keeps_folders:
            os.mkdir(folder)
    publish(name, [dict(id=1, n=2)])
    return sync(name, "--reload") and sync(name, "--reload")


if control := failure_of_reload("control", True):
    broken("the control gave", control)
failure = failure_of_reload("lost", False)
verdict(
    failure,
    (
        "after the folders _deltaforge were deleted, the reload"
        f" {'failed twice: …' + failure[-330:] if failure else 'succeeded'}"
    ),
)
