#!/usr/bin/env python3
"""A table is written as CSV, partitioned by its key. A record whose other fields are all null is the row `,`. That row
is dropped without a warning, so a snapshot deletes the record, and a batch of changes keeps its old values."""
import os

from common import broken, df, verdict, write
from leads_lib import copier, show, table

JOB = copier("String id, Optional<Long> n, Optional<Long> m")


def is_right(store, row):
    df("init", store, *JOB)
    df("submit", store, write("1.jsonl", [{"id": key, "n": 1, "m": 1} for key in "abc"]))
    for key, cells in {"a": "2,2", "b": "2,2", "c": row}.items():
        os.makedirs(f"{store}-dump/id={key}")
        with open(f"{store}-dump/id={key}/part-0.csv", "w") as out:
            out.write(f"n,m\n{cells}\n")
    show("submit", store, f"{store}-dump", "--snapshot")
    df("run", store)
    print(store, table(store))
    return table(store) == {"a": 2, "b": 2, "c": None}


if not is_right("control", ",2"):
    broken("the control")
verdict(not is_right("store", ","), "the snapshot has the record c, so the table must have it")
