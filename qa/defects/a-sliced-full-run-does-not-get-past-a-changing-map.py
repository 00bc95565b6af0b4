#!/usr/bin/env python3
"""A map after a reducer stamps its rows with the time. That stops incremental runs, and the error, the runbook and
the guide say that `run --mode full` gets past it, since it retracts nothing. But a sliced full run retracts the
results of its earlier slices, so it fails with the advice to make a full run. The control is the same run without
slices."""
from common import broken, build, verdict
from core_engine_lib import publish, run

build(
    "Stamped",
    """
  record Sale(long id, String shop) {}
  record Total(String shop, long sales, long computedAt) {}

  public void define(Pipeline p) {
    p.output("totals", p.input(Input.of("sales", Sale.class, "id")).groupBy(String.class, Sale::shop)
        .reduce("count", Reducers.count()).map(Total.class, (shop, sales) -> new Total(shop, sales, System.nanoTime())), "shop");
  }""",  # noqa: E501
)


def is_right(got):
    return not isinstance(got, str) and [row["sales"] for row in got["totals"]] == [2000] * 10


if not is_right(
    publish("store", "Stamped", ({"id": i, "shop": f"s{i % 10}"} for i in range(20_000)), ["totals"])
) or not is_right(run("store", ["totals"], "--mode", "full")):
    broken("a full run without slices failed")
got = run("store", ["totals"], "--mode", "full", java="-Xmx1g -Ddeltaforge.run-bytes-per-core=100000")
verdict(not is_right(got), f"the sliced full run gave: {str(got)[:500]}")
