#!/usr/bin/env python3
"""A record fails the runs, and the source goes on until the backlog is full. The manual says to correct the record
in a new file. The source can never take that file, and its failure advises an id that a source cannot give. In the
control the backlog has room. About 40 s."""
import os
from common import attempt, broken, build, verdict
from sources_lib import follow, items, sync

os.environ["DELTAFORGE_JAVA_OPTS"] += " -Ddeltaforge.backlog=4"
JOB = [
    "--pipeline",
    "Divide",
    "--jar",
    build(
        "Divide",
        """record Item(String id, long n) {}
  public void define(Pipeline p) { p.output("out", p.input(Input.of("in", Item.class, "id")).map(Item.class, it -> new Item(it.id(), 60 / it.n())), "id"); }""",  # noqa: E501
    ),
]


def outcome(store, files):
    os.mkdir(f"{store}-files")
    follow(store, JOB, f"{store}-files")
    for n in range(files):
        items(f"{store}-files/{n}.jsonl", **{f"k{n}": n})
        sync(store)
        attempt("run", store).returncode or broken("the run did not fail")
    items(f"{store}-files/correction-1.jsonl", k0=6)
    failure = sync(store)
    return attempt("run", store).returncode and failure


outcome("control", 2) and broken("the control")
failure = outcome("full", 4)
verdict(failure and "submit" not in failure, f"the source and the runs wait for each other: {failure}")
