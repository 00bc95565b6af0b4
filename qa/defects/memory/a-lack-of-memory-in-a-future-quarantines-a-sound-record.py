#!/usr/bin/env python3
"""Breaks "a failed machine quarantines nothing" (docs/guides/quarantine.md).

A map parses in a future, and throws an exception of its own if that fails. One record needs 400 MB, which fits
Spark's heap but not a resident worker's. It is quarantined. In the control the exception keeps its cause.

Cause: JobHooks.caught sees only an OutOfMemoryError that the job's code catches on the task's own thread.
"""

import os

from common import broken, build, df, verdict
from pairs_lib import Pairs

JAR = os.path.abspath(
    build(
        "Parses",
        """record Item(long id, String text) {}
  static String parse(String kind) {
    var future = new java.util.concurrent.FutureTask<>(() -> new long[kind.equals("small") ? 1 : 4000][12_500]);
    future.run();
    try {
      return "parsed " + future.get().length;
    } catch (Exception e) {
      throw new IllegalArgumentException("cannot parse", kind.equals("control") ? e : null);
    }
  }
  public void define(Pipeline p) {
    p.output("out", p.input(Input.of("in", Item.class, "id"))
        .map(Item.class, it -> new Item(it.id(), parse(it.text()))), "id");
  }""",
    )
)


def wrong(kind, port):
    df("init", kind, "--pipeline", "Parses", "--jar", JAR, "--partitions", "4")
    cluster = Pairs(kind, kind, 2, "--every", "off", "--on-poison", "quarantine", port=port, server_java="-Xmx2g")
    for batch in ([dict(id=n, text="small") for n in range(500)], [dict(id=1000, text=kind)]):
        cluster.submit(batch)
        status, answer = cluster.run()
    found = cluster.ask("GET", "/v1/tables/out/rows?key=1000")[1]["rows"]
    cluster.stop()
    return found != [dict(id=1000, text="parsed 4000")] and f"the run gives {status}, and the rows are {found}"


if control := wrong("control", 8100):
    broken(control)
found = wrong("own", 8200)
verdict(found, found or "the record is parsed")
