#!/usr/bin/env python3
"""`run` builds a new job in slices. Meanwhile a poison record is released, and a second `run` of the old job
quarantines it again. The build is killed. The next `run` joins its slices, and applies the published batches again
without their automatic quarantine. So the sound deployment has failed for good. The control is not killed."""
import glob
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
      if (item.text().equals("poison")) throw new IllegalArgumentException("poison");
      if (points > 1) java.util.concurrent.locks.LockSupport.parkNanos(15_000_000);  // A long build.
      return (long) points;
    });
    p.output("total", each.groupAll().totals("total", Total.class, n -> n));
  }""",
)
write("items.jsonl", [{"id": i, "text": "x" * 100} for i in range(1000)] + [{"id": 1000, "text": "poison"}])
RIGHT = [{"items": 1000, "points": 2000}]


def deploy(store, kills):
    run = ("run", store, "--on-poison", "quarantine")
    df("init", store, "--pipeline", "Items", "--jar", "job.jar", "--partitions", "4")
    df("submit", store, "items.jsonl")
    df(*run)
    df("deploy", store, "--jar", "job.jar", "--param=points=2")
    builder = subprocess.Popen([SCRIPT, *run], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    deadline = time.time() + 60
    while not glob.glob(f"{store}/input/2-*/checkpoint-*"):
        if time.time() > deadline:
            broken("the build saved no slice")
        time.sleep(0.1)
    df("release", store, "--all")
    df(*run)
    if rows(store, "total") != [{"items": 1000, "points": 1000}] or builder.poll() is not None:
        broken("the build ended before the old job's version")
    if kills:
        builder.kill()
    builder.wait(120)
    runs = [attempt(*run) for _ in range(2)]
    return rows(store, "total"), [line for it in runs for line in it.stderr.splitlines() if "deltaforge:" in line]


if (control := deploy("control", kills=False)) != (RIGHT, []):
    broken("the control gave", control)
total, errors = deploy("trial", kills=True)
verdict(
    total != RIGHT,
    (
        f"after the kill and two more runs the table is {total}, and the new job's is {RIGHT}. "
        f"{errors}\n{df('deployments', 'trial')}"
    ),
)
