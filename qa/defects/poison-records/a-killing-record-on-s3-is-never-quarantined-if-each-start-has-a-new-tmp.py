#!/usr/bin/env python3
"""One record gets its process killed, as by the kernel for lack of memory. The store is on S3, there is no Spark, and
each start gets a new temporary folder, as in a new container. In the control the folder stays."""
import os

from common import WORK, attempt, broken, build, df, rows, use_java, verdict, write
from platforms_lib import start_minio

use_java("-Xmx2g")
JOB = """record Item(String id, long n) {}
  static Item read(Item it) {
    try {
      if (it.n() < 0) dev.deltaforge.guard.Outside.start("sh", "-c", "kill -9 $PPID").waitFor();
      return it;
    } catch (Exception e) { throw new IllegalStateException(e); }
  }
  public void define(Pipeline p) {
    p.output("out", p.input(Input.of("in", Item.class, "id")).map(Item.class, Kills::read), "id");
  }"""


def exit_codes(name: str, is_fresh: bool) -> list[int]:
    store = f"s3://bucket/{name}"
    df("init", store, "--pipeline", "Kills", "--jar", "job.jar")
    df("submit", store, write("a.jsonl", [{"id": "tea", "n": 1}, {"id": "bad", "n": -1}]))
    codes: list[int] = []
    while len(codes) < 10 and 0 not in codes:
        folder = f"{WORK}/tmp-{name}-{len(codes) * is_fresh}"
        os.makedirs(folder, exist_ok=True)
        env = dict(os.environ, DELTAFORGE_JAVA_OPTS=f"-Xmx1g -Djava.io.tmpdir={folder}")
        codes.append(attempt("run", store, "--on-poison", "quarantine", env=env).returncode)
    if 0 in codes and [row["id"] for row in rows(store, "out")] != ["tea"]:
        verdict(True, "the table is wrong")
    # Only the job's child dies now, so the exit codes no longer show that the record kills.
    if 0 in codes and "died" not in (reasons := df("quarantined", store)):
        broken("the record was not blamed for a death:", reasons)
    return codes


start_minio()
build("Kills", JOB)
if (control := exit_codes("control", False))[-1]:
    broken("the control", control)
fresh = exit_codes("fresh", True)
verdict(fresh[-1], f"with a new temporary folder each time, the runs exit with {fresh}")
