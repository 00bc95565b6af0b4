#!/usr/bin/env python3
"""On the launcher's cluster, small runs go to the processes that also take uploads. One record kills its worker, one
loops and one fills the heap. Each must be quarantined, and its sound neighbour published.
In the control all are sound."""
import json
import time

from cluster_stress_lib import Cluster
from common import broken, build, df, verdict, write

JAR = build(
    "Harms",
    """record Item(String id, String does) {}
  static Item read(Item it) {
    try {
      if (it.does().equals("kill")) dev.deltaforge.guard.Outside.start("sh", "-c", "kill -9 $PPID").waitFor();
      if (it.does().equals("loop")) "a".repeat(80).matches("(.*a){25}b");
      for (var hoard = new java.util.ArrayList<long[]>(); it.does().equals("hoard"); ) hoard.add(new long[100_000]);
      return it;
    } catch (Exception e) { throw new IllegalStateException(e); }
  }
  public void define(Pipeline p) {
    p.output("out", p.input(Input.of("in", Item.class, "id")).map(Item.class, Harms::read), "id");
  }""",
)
c = Cluster(
    "c", "--pipeline", "Harms", "--jar", JAR, "--every", "off", "--on-poison", "quarantine", "--record-budget", "2s",
    "--jvm", "ingest=-Xmx300m",
)
TARGET = ",".join(c.servers)


def is_published(does: str) -> bool:
    df("submit", TARGET, write(f"{does}.jsonl", [{"id": does, "does": does}, {"id": f"beside-{does}", "does": ""}]))
    start = time.time()
    status, answer = c.http("POST", "/v1/runs", timeout=240)
    print(f"{does}: {status} after {time.time() - start:.0f} s", "" if status == 200 else answer, flush=True)
    return status == 200 and f"beside-{does}" in df("get", TARGET, "out", f"beside-{does}")


df("submit", TARGET, write("first.jsonl", [{"id": f"old-{n}", "does": ""} for n in range(500)]))
df("run", TARGET)
if not is_published("nothing"):
    broken("the control")
stopping = [does for does in ("loop", "hoard", "kill") if not is_published(does)]
quarantined = sorted(it["key"]["id"] for it in json.loads(df("quarantined", TARGET, "--json"))["records"])
verdict(
    bool(stopping) or quarantined != ["hoard", "kill", "loop"],
    f"these stopped their runs: {stopping}; in quarantine are {quarantined}",
)
