#!/usr/bin/env python3
"""The live job refuses negative amounts. A new job without that check is deployed, and its build fails. If the live
job's `define` fails meanwhile, as on a full scratch disk, a negative amount is accepted. The live job then loads
again, and publishes the record that it must refuse. In the control the live job always loads. About 40 s."""
import os
from common import WORK, attempt, broken, build, df, rows, verdict, write
import journal_leads_lib  # noqa: F401

live = build(
    "Live",
    """public record Sale(long id, long cents) {}
  public void define(Pipeline p) {
    if (dev.deltaforge.guard.Outside.exists("%s/outage")) throw new java.io.UncheckedIOException(new java.io.IOException("no room"));
    p.output("sales", p.input(Input.of("sales", Sale.class, "id")
        .checkingRecords(it -> it.cents() < 0 ? Optional.of("it is negative") : Optional.empty())), "id");
  }"""  # noqa: E501
    % WORK,
    "live.jar",
)
unsound = build(
    "Unsound",
    """public record Sale(long id, long cents) {}
  public void define(Pipeline p) {
    p.output("sales", p.input(Input.of("sales", Sale.class, "id")).filter(it -> 1 / it.cents() > 0), "id");
  }""",
    "unsound.jar",
)


def publishes_a_negative_amount(store, has_outage):
    df("init", store, "--pipeline", "Live", "--jar", live, "--partitions", "2")
    df("submit", store, write("first.jsonl", [dict(id=1, cents=0)]))
    df("run", store)
    df("deploy", store, "--pipeline", "Unsound", "--jar", unsound)
    if has_outage:
        os.mkdir("outage")
    if not attempt("run", store).returncode:
        broken("the unsound job went live")
    submitted = attempt("submit", store, write("negative.jsonl", [dict(id=2, cents=-5)]))
    print(store, "submit:", submitted.returncode, submitted.stdout.strip(), submitted.stderr.strip()[-200:])
    if has_outage:
        os.rmdir("outage")
    attempt("run", store)
    df("run", store)
    return any(row["cents"] < 0 for row in rows(store, "sales"))


if publishes_a_negative_amount("control", has_outage=False):
    broken("the control published the record")
wrong = publishes_a_negative_amount("store", has_outage=True)
verdict(wrong, "the live job published a record that its check refuses" if wrong else "the record was not published")
