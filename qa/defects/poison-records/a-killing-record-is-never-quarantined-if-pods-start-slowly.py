#!/usr/bin/env python3
"""The chart, with `--on-poison quarantine` and its usual two executors. One record gets its executor killed, as by
the pod's memory limit. A new pod is Pending for 15 s, as for its sandbox or its image. The record kills both
executors, the leader gives its application up before the next pod runs, and the count of deaths goes with the
application. So the record is never blamed, and no version is published again. In the control pods start at once.
Needs root, MinIO, Helm and Kubernetes' control plane."""
import json
import os
import signal
import threading
import time
from common import ROOT, broken, build, df, until, verdict, write
from platforms_lib import Kubernetes, TOKEN, call

JAR = build(
    "Kills",
    """record Item(String id, long n) {}
  static Item read(Item it) {
    try {
      if (it.n() < 0) dev.deltaforge.guard.Outside.start("sh", "-c", "touch /tmp/over-the-limit; sleep 60").waitFor();
      return it;
    } catch (Exception e) { throw new IllegalStateException(e); }
  }
  public void define(Pipeline p) { p.output("out", p.input(Input.of("in", Item.class, "id")).map(Item.class, Kills::read), "id"); }""",  # noqa: E501
)
k = Kubernetes(ROOT, "kube", cores=5)
df("init", "s3://bucket/index", "--pipeline", "Kills", "--jar", JAR, "--partitions", "4")
k.install("servers.replicas=1", "servers.every=now", "servers.args={--on-poison=quarantine}")
server, killed = k.servers()[0], []
df("submit", server, write("first.jsonl", [{"id": f"k{n}", "n": n} for n in range(20)]))
df("run", server)


def kill_pods_over_their_limit():
    for _ in range(6000):
        for name in list(k.pods):
            if name not in killed and os.path.exists(f"kube/{name}/volumes/tmp/over-the-limit"):
                killed.append(name)
                k.signal(name, signal.SIGKILL)
        time.sleep(0.1)


def is_published(name, seconds_to_start):
    k.seconds_to_start, before, began = seconds_to_start, len(killed), time.time()
    df("submit", server, write(f"{name}.jsonl", [{"id": f"bad-{name}", "n": -1}, {"id": f"sound-{name}", "n": 1}]))

    def published():
        return f"sound-{name}" in call("GET", f"{server}/v1/tables/out/rows?key=sound-{name}", token=TOKEN)[1]

    # Two executors end in the small run, and six in Spark's two searches. One more shows that a count was lost.
    until(lambda: published() or len(killed) - before >= (9 if seconds_to_start else 20), 220)
    print(
        name,
        f"after {time.time() - began:.0f} s and {len(killed) - before} killed executors: published is",
        published(),
    )
    return published()


threading.Thread(target=kill_pods_over_their_limit, daemon=True).start()
is_published("control", 0) or broken("the control's record was not quarantined")
until(lambda: len(json.loads(call("GET", f"{server}/v1/workers", token=TOKEN)[1])["workers"]) >= 2, 30)
published = is_published("slow", 15)
verdict(
    not published,
    "with pods that take 15 s to start, "
    + (
        "the record was quarantined"
        if published
        else "the record is not quarantined, and its sound neighbour is not published"
    ),
)
