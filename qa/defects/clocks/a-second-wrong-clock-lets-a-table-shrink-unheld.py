#!/usr/bin/env python3
"""A table may shrink by a tenth of its largest size in the last day. Under the right time it goes from 100 rows to 92,
and then to 84, which must be held. Two runs that delete nothing have wrong clocks: both slow, or one fast and one slow.
Either pair makes the store forget the 100. In the control only one run has a slow clock."""
from common import attempt, broken, build, df, rows, verdict, write
from clocks_lib import Clock

build(
    "Items",
    """record Item(long id) {}
  public void define(Pipeline p) {
    p.output("items", p.input(Input.of("items", Item.class, "id")), "id");
    p.expect("items").shrinksAtMost(0.1); }""",
)


def published(store, days_before, days_after):
    def run(ids, deleted, days=0):
        df("submit", store, write("batch.jsonl", [dict(id=id, deleted=deleted) for id in ids]))
        return attempt("run", store, env=Clock(store, days * 86400).env).returncode

    def idle(clocks):
        return any(run([50], False, days) for days in clocks)

    df("init", store, "--pipeline", "Items", "--jar", "job.jar")
    if run(range(100), False) or idle(days_before) or run(range(8), True) or idle(days_after):
        broken("a sound run failed")
    run(range(8, 16), True)
    return len(rows(store, "items"))


if (control := published("control", [0], [-2])) != 92:
    broken("the control has", control, "rows")
counts = dict(slow_twice=published("slow", [], [-30, -2]), fast_then_slow=published("fast", [2], [-2]))
verdict(min(counts.values()) < 90, f"seconds after it had 100 rows, and with no approval, the table has {counts}")
