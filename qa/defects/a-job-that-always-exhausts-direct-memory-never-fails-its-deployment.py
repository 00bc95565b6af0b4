#!/usr/bin/env python3
"""A new job asks for a direct buffer beyond the JVM's limit, for every record. That counts as the machine's fault, so
the deployment never fails, and each later run exits 1. In the control the new job throws an exception."""
from common import attempt, broken, df, verdict, write
from fix12_lib import init

JOB = """record Item(long id, String text) {}
  public void define(Pipeline p) {
    String bug = p.parameters().string("bug", "none");
    p.output("items", p.input(Input.of("items", Item.class, "id")).map(Item.class, item -> {
      if (bug.equals("throws")) throw new IllegalStateException();
      if (bug.equals("direct")) java.nio.ByteBuffer.allocateDirect(2_000_000_000);
      return item;
    }), "id");
  }"""


def last_run(bug):
    init(bug, JOB)
    df("submit", bug, write("a.jsonl", [{"id": 1, "text": "a"}]))
    df("run", bug)
    df("deploy", bug, "--pipeline", "Items", "--jar", "job.jar", "--param", f"bug={bug}")
    df("submit", bug, write("b.jsonl", [{"id": 2, "text": "b"}]))
    return [attempt("run", bug) for _ in range(4)][-1], df("status", bug)


if (control := last_run("throws"))[0].returncode:
    broken(control)
done, status = last_run("direct")
verdict(done.returncode, f"the fourth run exits with {done.returncode} {done.stderr[-300:]}{status}")
