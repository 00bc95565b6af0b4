#!/usr/bin/env python3
"""The manual lets a file be deleted once it is taken, and advises that for large folders. Its recipe for undoing one
wrong file, while keeping the good files after it, then loses those good files. `--replay` exits with 0 and names
none. `--reload` likewise brings back what a deleted file had replaced."""
import os
from common import WORK, broken, df, verdict
from sources_lib import copier, items, replay_without, sync, table

JOB = copier()
FILES = {"first": dict(tea=1, milk=1, cake=1), "wrong": dict(cake=999), "good": dict(tea=3, milk=None, jam=3)}
RIGHT = {"tea": 3, "cake": 1, "jam": 3}


def after(store, choice, deletes):
    folder = f"{WORK}/{store}-files"
    df("init", store, *JOB)
    os.mkdir(folder)
    df("source", "add", store, "files", "--from", folder)
    for name, values in FILES.items():
        if name != "wrong" or choice == "--replay":
            items(f"{folder}/{name}.jsonl", **values)
            df("source", "sync", store, "files")
            df("run", store)
    if deletes:
        os.remove(f"{folder}/good.jsonl")
    if choice == "--replay":
        df("rollback", store, "--to", "1")
        os.remove(f"{folder}/wrong.jsonl")
    stop = replay_without(store, "wrong.jsonl", "files") if choice == "--replay" else sync(store, choice, name="files")
    if stop:
        "good.jsonl" in stop or broken(stop)
        return None
    df("run", store)
    return table(store)


if (after("control-1", "--replay", False), after("control-2", "--reload", False)) != (RIGHT, RIGHT):
    broken("the control")
replayed, reloaded = after("replayed", "--replay", True), after("reloaded", "--reload", True)
wrong = replayed not in (RIGHT, None) or reloaded not in (RIGHT, None)
verdict(wrong, f"--replay gives {replayed} and --reload gives {reloaded}; the taken files give {RIGHT}")
