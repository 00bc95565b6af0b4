#!/usr/bin/env python3
"""A job of 600 filters in a row, or of 200 rules that each split and unite, passes `init` and `submit`, and its run dies of a StackOverflowError
while it opens its sinks. The 600 filters ran at c24ba823. A refusal at `init`, with exit 2, counts as a fix."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2"
build("Rules", """record Item(long id, long code) {}
  public void define(Pipeline p) {
    Rows<Item> r = p.input(Input.of("items", Item.class, "id"));
    for (long i = p.parameters().integer("filters"); i > 0; i--) { long bad = -i; r = r.filter(x -> x.code() != bad); }
    for (long i = p.parameters().integer("splits"); i > 0; i--) {
      long bad = -i;
      r = r.filter(x -> x.code() == bad).map(Item.class, x -> new Item(x.id(), 0)).union(r.filter(x -> x.code() != bad));
    }
    p.output("items", r, "id");
  }""")
write("items.jsonl", [{"id": i, "code": i} for i in range(50)])


def problem(filters, splits):
    store = f"store-{filters}-{splits}"
    init = attempt("init", store, "--pipeline", "Rules", "--jar", "job.jar", "--param", f"filters={filters}", "--param", f"splits={splits}")
    if init.returncode == 2 and filters + splits > 100:
        return None
    if init.returncode:
        broken(init.stderr[:500])
    df("submit", store, "items.jsonl")
    run = attempt("run", store, timeout=120)
    if run.returncode or len(rows(store, "items")) != 50:
        return f"{filters} filters and {splits} splits were accepted, and run exited {run.returncode} (stack overflow: {'StackOverflowError' in run.stderr})"


if problem(50, 5):
    broken("the control failed")
found = list(filter(None, [problem(600, 0), problem(0, 200)]))
verdict(found, "; ".join(found) or "both ran, or were refused at init")
