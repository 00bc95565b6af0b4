#!/usr/bin/env python3
"""An unconfirmed snapshot whose lines are older than their keys is accepted, if the records are equal. It lowers the
keys' order values, and forgets newer deletes. Late lines then replace newer records, and bring deleted ones back."""
from common import attempt, broken, df, rows, verdict, write
from clients_record_lib import init

JOB = """record Item(long id, String text) {}
  public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id").orderedBy("seen")), "id"); }"""  # noqa: E501


def trial(store, with_snapshot):
    init(store, JOB)
    submit = lambda id, records, *options: attempt(  # noqa: E731
        "submit", store, write(f"{id}.jsonl", records), "--id", id, *options
    ).returncode
    submit("day-9", [{"id": 1, "text": "open", "seen": 9}, {"id": 2, "deleted": True, "seen": 9}]) and broken(
        "the first batch"
    )
    df("run", store)
    accepted = with_snapshot and submit("dump-of-day-5", [{"id": 1, "text": "open", "seen": 5}], "--snapshot") == 0
    submit("day-7", [{"id": 1, "text": "closed", "seen": 7}, {"id": 2, "text": "deleted later", "seen": 7}]) and broken(
        "the late batch"
    )
    df("run", store)
    return accepted, sorted(rows(store, "items"), key=lambda row: row["id"])


RIGHT = [{"id": 1, "text": "open"}]
(control := trial("control", False)[1]) == RIGHT or broken("the control gave", control)
accepted, found = trial("store", True)
verdict(
    found != RIGHT,
    (
        f"a snapshot of day 5 was {'accepted without --confirm' if accepted else 'refused'} after lines of day 9; "
        f"after late lines of day 7 the table is {found}, and without the snapshot {RIGHT}"
    ),
)
