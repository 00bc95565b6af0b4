#!/usr/bin/env python3
"""A job of the previous release reads a file in `define`, and has a check that refuses negative numbers. After the
upgrade the guard refuses the file, and uploads go on without the check. The operator declares the file. The bad
record is then published by a job whose check refuses it."""
import os
import subprocess
from common import WORK, attempt, broken, build, df, verdict
from documented_limits_lib import items, table

OLD = os.environ.get("DELTAFORGE_0_2") or broken("set DELTAFORGE_0_2 to the command of release 0.2.0")
with open("rate.txt", "w") as out:
    out.write("2")
JOB = [
    "--pipeline",
    "Stock",
    "--jar",
    build(
        "Stock",
        """record Item(String id, long n) {}
  public void define(Pipeline p) { try {
    long rate = Long.parseLong(java.nio.file.Files.readString(java.nio.file.Path.of(p.parameters().string("rate"))));
    var in = Input.of("in", Item.class, "id").checkingRecords(it -> it.n() < 0 ? Optional.of("n is negative") : Optional.empty());
    p.output("out", p.input(in).map(Item.class, it -> new Item(it.id(), it.n() * rate)), "id");
  } catch (java.io.IOException e) { throw new java.io.UncheckedIOException(e); } }""",  # noqa: E501
    ),
]


def after(store, declares_first):
    for command in (
        ["init", store, *JOB, "--param", f"rate={WORK}/rate.txt"],
        ["submit", store, items("a.jsonl", tea=1)],
        ["run", store],
    ):
        subprocess.run([OLD, *command], check=True, capture_output=True)

    def declare():
        return (df("deploy", store, *JOB, "--file", "rate=rate.txt"), attempt("run", store))

    if declares_first:
        declare()
    done = attempt("submit", store, items("bad.jsonl", tea=-1))
    print(store, "exit", done.returncode, done.stderr.strip()[:300])
    attempt("run", store) if declares_first else declare()
    return table(store)


if after("control", True) != {"tea": 2}:
    broken("the control")
found = after("between", False)
verdict(found != {"tea": 2}, f"the job refuses negative numbers, and its table is {found}")
