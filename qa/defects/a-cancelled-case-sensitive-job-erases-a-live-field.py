#!/usr/bin/env python3
"""A job that adds @CaseSensitive is deployed, and cancelled before it is ever live. Lines that are accepted in between
lose the values that the live job would have read, and a delete becomes an upsert."""
from common import broken, df, verdict, write
from leads_lib import copier, show, table

FIELDS = "String id, Optional<Long> netCents"
LIVE, STRICT = copier(FIELDS), copier(FIELDS, jar="strict.jar", mark="@CaseSensitive")


def is_right(store, deploys):
    df("init", store, *LIVE)
    df("submit", store, write("1.jsonl", [{"id": "a", "netcents": 1}, {"id": "b", "netcents": 1}]))
    df("run", store)
    if deploys:
        df("deploy", store, *STRICT)
    write("2.jsonl", [{"id": "a", "netcents": 2}, {"id": "b", "Deleted": True}])
    refused = show("submit", store, "2.jsonl").returncode
    if deploys:
        df("cancel", store, "--deployment")
    if refused:
        df("submit", store, "2.jsonl")
    show("run", store)
    found = table(store, "netCents")
    print(store, found)
    return found == {"a": 2}


if not is_right("control", False):
    broken("the control")
verdict(not is_right("store", True), "a job that was never live must not change how the live job's lines are read")
