#!/usr/bin/env python3
"""One small record becomes 1.5 GB of rows on their way to another step. Its run counts as small, so resident workers
take it, and they must not hold all those rows in their heaps. In the control a lone `run` has as small a heap."""
import glob
import os
from common import attempt, broken, build, df, rows, verdict, write
from sinks_lib import cluster

JAR = os.path.abspath(build("Fans", """record Item(long id, int copies) {}
  record Copy(long group, byte[] payload) {}
  record Size(long group, long bytes) {}
  public void define(Pipeline p) {
    var copies = p.input(Input.of("in", Item.class, "id")).flatMap(Copy.class, (it, out) -> {
      var random = new Random(it.id());
      for (int i = 0; i < it.copies(); i++) {
        byte[] payload = new byte[10_000];
        random.nextBytes(payload);
        out.accept(new Copy(i % 50, payload));
      }
    });
    p.output("sizes", copies.groupBy(Long.class, Copy::group).reduceWhole("add up", Size.class, (group, all, out) -> {
      long bytes = 0;
      for (Copy copy : all) bytes += copy.payload().length;
      out.accept(new Size(group, bytes));
    }), "group");
  }"""))


def problem(target):
    df("submit", target, write("first.jsonl", (dict(id=i, copies=1) for i in range(1000))))
    df("run", target)
    df("submit", target, write("fan.jsonl", [dict(id=-1, copies=150_000)]))
    done = attempt("run", target, timeout=900)
    total = sum(row["bytes"] for row in rows(target, "sizes"))
    return done.stderr[-600:] if done.returncode else total != 1_510_000_000 and f"the sum is {total}"


os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=2"
df("init", "store", "--pipeline", "Fans", "--jar", JAR, "--partitions", "12")
if control := problem("store"):
    broken("the control:", control)
found = problem(cluster("--workers", "3", "--every", "off", "--partitions", "12", "--pipeline", "Fans", "--jar", JAR))
logs = glob.glob("cluster/**/*.log", recursive=True)
starved = [log for log in logs if "java.lang.OutOfMemoryError" in open(log).read()]
found = found or starved and f"the heap ran out in {starved}"
verdict(found, f"on a cluster: {found or 'the run is published'}")
