#!/usr/bin/env python3
"""On resident workers, every task of a stage that takes over 10 s gets a second attempt, though none is slow.

Promise: a second attempt starts once a task has taken twice the median (docs/internals/workers.md). Trigger: four
healthy workers, whose maps each take about 16 s. In the control they take about 4 s. Cause: until half of the
tasks have ended, StageRun.slowNanos returns 10 s, and workerDueFor hedges all that are older. Each such attempt
is sent the task's whole inbox again. Where the partner is idle, as in a round of compaction, it also repeats the
task's work and files.
"""

from common import broken, df, lines, verdict, write
from resident_lib import Residents
from servers_lib import init

init(
    "store",
    """record Item(long id, long millis) {}
  public void define(Pipeline p) {
    p.output("items", p.input(Input.of("items", Item.class, "id")).map(Item.class, it -> {
      try { Thread.sleep(it.millis()); } catch (InterruptedException e) { throw new IllegalStateException(e); }
      return it;
    }), "id");
  }""",
    partitions=8,
)
df("submit", "store", write("first.jsonl", (dict(id=n, millis=0) for n in range(20_000))))
df("run", "store")
cluster = Residents("store", 4)


def tick(first, millis):
    cluster.leader.ok(
        "PUT", f"/v1/inputs/items/batches/from-{first}", lines(dict(id=first + n, millis=millis) for n in range(1600))
    )
    report = cluster.leader.ok("POST", "/v1/runs?mode=incremental", timeout=200)
    stage = max(report["stages"], key=lambda it: it["wall_s"])
    print(report["tasks"], {k: stage[k] for k in ("name", "tasks", "median_task_s", "slowest_task_s")}, flush=True)
    return report["tasks"]["speculated"], stage


for warm in range(3):
    tick(100_000 + 2000 * warm, 0)
speculated, stage = tick(200_000, 10)
if stage["tasks"] != 4 or speculated >= 4:
    broken("the control", speculated, stage)
speculated, stage = tick(300_000, 40)
if stage["slowest_task_s"] > 1.5 * stage["median_task_s"] or stage["median_task_s"] < 12:
    broken("the tasks were not long and even", stage)
verdict(
    speculated >= 4,
    f"{speculated} second attempts for 4 maps, whose median took {stage['median_task_s']} s "
    f"and whose slowest {stage['slowest_task_s']} s",
)
