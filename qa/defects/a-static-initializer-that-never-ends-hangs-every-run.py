#!/usr/bin/env python3
"""A helper class fills a table with a parallel stream in its static initializer, a well-known deadlock in Java. The
first record that needs the class hangs the run: no version, no failure. The limit for code that never returns, here
30 s, does not apply. The control waits in the map itself."""
import os
import subprocess
from common import attempt, broken, build, df, verdict
from documented_limits_lib import items
from concurrent.futures import ThreadPoolExecutor

PATIENCE = 130
os.environ["DELTAFORGE_JAVA_OPTS"] += " -XX:ActiveProcessorCount=3"
JAR = build(
    "Squares",
    """record Item(String id, long n) {}
  static class Table { static final int[] ALL = java.util.stream.IntStream.range(0, 5_000_000).parallel().map(i -> i * i).toArray(); }
  static long square(Item it) { if (it.id().equals("control")) new java.util.concurrent.CompletableFuture<>().join(); return Table.ALL[(int) it.n()]; }
  public void define(Pipeline p) { p.output("out", p.input(Input.of("in", Item.class, "id")).map(Item.class, it -> new Item(it.id(), square(it))), "id"); }""",  # noqa: E501
)


def ends(store):
    df("init", store, "--pipeline", "Squares", "--jar", JAR)
    df("submit", store, items(f"{store}.jsonl", **{store: 3}))
    try:
        print(store, attempt("run", store, "--record-budget", "1s", timeout=PATIENCE).stderr.strip()[-400:])
        return True
    except subprocess.TimeoutExpired:
        return False


with ThreadPoolExecutor(2) as pool:
    control, initializer = pool.map(ends, ["control", "initializer"])
if not control:
    broken("the control")
verdict(
    not initializer,
    f"a run whose job waits in a static initializer {'ends' if initializer else 'has not ended'} within {PATIENCE} s",
)
