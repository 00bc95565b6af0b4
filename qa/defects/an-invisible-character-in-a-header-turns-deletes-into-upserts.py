#!/usr/bin/env python3
"""A CSV's header has a no-break space after `deleted`, as a cell that was pasted from a web page does. The column is
ignored without a warning, so a delete becomes an upsert that blanks the record. A plain space there is understood."""
from common import broken, df, verdict, write
from leads_lib import copier, show, table

JOB = copier("String id, String name")


def is_right(store, space):
    df("init", store, *JOB)
    df("submit", store, write("1.jsonl", [{"id": "a", "name": "Ann"}, {"id": "b", "name": "Bob"}]))
    with open("2.csv", "w", encoding="utf-8") as out:
        out.write(f"id,name,deleted{space}\nb,,true\n")
    refused = show("submit", store, "2.csv").returncode == 2
    df("run", store)
    print(store, table(store, "name"))
    return table(store, "name") == ({"a": "Ann", "b": "Bob"} if refused and space != " " else {"a": "Ann"})


if not is_right("control", " "):
    broken("the control")
verdict(not is_right("store", "\u00a0"), "a delete must delete, or be refused")
