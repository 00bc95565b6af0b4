#!/usr/bin/env python3
"""`run` builds a new job in slices, and is killed after about 70% of them. A second `run` has meanwhile published
one batch with the old job. The next `run` finishes the slices, looks for that batch's deleted files, takes their
absence for damage to its checkpoints, and maps the whole input again. In the control no batch comes during the
build."""
import os
import subprocess
import time

from common import SCRIPT, attempt, broken, build, df, rows, verdict, write

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx400m -XX:ActiveProcessorCount=1 -Ddeltaforge.run-bytes-per-core=10000"
build(
    "Items",
    """
  public record Item(long id, String text) {}
  public record Total(long items, long points) {}

  public void define(Pipeline p) {
    int points = p.parameters().integer("points", 1);
    Rows<Long> each = p.input(Input.of("items", Item.class, "id")).map(Long.class, item -> {
      if (points > 1) {
        System.err.println("MAPPED");
        java.util.concurrent.locks.LockSupport.parkNanos(20_000_000);  // A long build.
      }
      return (long) points;
    });
    p.output("total", each.groupAll().totals("total", Total.class, n -> n));
  }""",
)
write("items.jsonl", [{"id": i, "text": "x" * 100} for i in range(1000)])
write("edit.jsonl", [{"id": 1, "text": "edited"}])


def await_maps(log, count):
    for _ in range(1200):
        with open(log) as text:
            if text.read().count("MAPPED") >= count:
                return
        time.sleep(0.1)
    broken("the build did not get to", count)


def maps_after_kill(store, publishes):
    df("init", store, "--pipeline", "Items", "--jar", "job.jar", "--partitions", "4")
    df("submit", store, "items.jsonl")
    df("run", store)
    df("deploy", store, "--jar", "job.jar", "--param=points=2")
    with open(f"{store}.log", "w") as log:
        builder = subprocess.Popen([SCRIPT, "run", store], stdout=log, stderr=log)
    await_maps(log.name, 1)
    if publishes:
        df("submit", store, "edit.jsonl")
        df("run", store)
    await_maps(log.name, 700)
    builder.kill()
    builder.wait()
    if rows(store, "total") != [{"items": 1000, "points": 1000}]:
        broken("the build ended before the kill")
    done = attempt("run", store)
    if rows(store, "total") != [{"items": 1000, "points": 2000}]:
        broken("the new job is not live", done.stderr[-500:])
    return done.stderr.count("MAPPED"), [line for line in done.stderr.splitlines() if "WARN" in line]


if (control := maps_after_kill("control", publishes=False)[0]) > 500:
    broken("the control mapped", control)
mapped, warnings = maps_after_kill("trial", publishes=True)
verdict(
    mapped > 500,
    f"after a kill at 700 of 1000 records, the next run mapped {mapped}, against {control} in the control. {warnings}",
)
