#!/usr/bin/env python3
"""`sum` and `totals` wrap around without a word. Here six times in nanoseconds are added up, as for their mean."""
from common import attempt, broken, build, df, rows, verdict
from documented_limits_lib import items

JAR = build(
    "Add",
    """record Item(String id, long n) {} record Sum(long sum) {} record Total(String id, long count, long sum) {}
  public void define(Pipeline p) { var in = p.input(Input.of("in", Item.class, "id"));
    p.output("sum", in.groupAll().aggregate("sum", Sum.class, Reducers.sum(Item::n)));
    p.output("totals", in.groupBy(String.class, it -> "all").totals("totals", Total.class, Item::n), "id"); }""",
)
NANOS = 1_800_000_000 * 10**9


def sums(store, count):
    df("init", store, "--pipeline", "Add", "--jar", JAR)
    df("submit", store, items("a.jsonl", **{f"k{i}": NANOS for i in range(count)}))
    return None if attempt("run", store).returncode else [rows(store, name)[0]["sum"] for name in ("sum", "totals")]


if sums("control", 5) != [5 * NANOS] * 2:
    broken("the control")
found = sums("large", 6)
verdict(found not in (None, [6 * NANOS] * 2), f"the sum of six times {NANOS} is published as {found}")
