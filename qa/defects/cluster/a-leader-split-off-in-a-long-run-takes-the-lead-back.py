"""On S3, the leader loses all links but that to the store, two minutes into a run. Another server must take over."""
import http.client
import sys
import time

from common import ROOT, SCRIPT, build, lines, verdict

sys.path.insert(0, f"{ROOT}/qa/clients-record")
from faults import Faults  # noqa: E402
from machines import CONTROL, Cluster, sh, within  # noqa: E402

RECORDS = 9000

build("Slow", """public record Item(long id, long millis) {}
  public void define(Pipeline p) {
    p.output("items", p.input(Input.of("items", Item.class, "id")).map(Item.class, it -> {
      try { Thread.sleep(it.millis()); } catch (InterruptedException e) { throw new IllegalStateException(e); }
      return it;
    }), "id");
  }""")
cluster = Cluster(SCRIPT, True, "--pipeline Slow --jar job.jar")


def call(method, path, body=None):
    link = http.client.HTTPConnection("c1", 9032, timeout=200)
    link.request(method, "/v1" + path, body, {"Authorization": "Bearer " + cluster.token})
    answer = link.getresponse()
    assert answer.status < 300, answer.read()


def leads(host):
    return "now leads" in sh(f"cat logs/{host}/server*.log | grep -E 'now leads|no longer leads' | tail -1")


call("PUT", "/inputs/items/batches/quick", lines(dict(id=n, millis=0) for n in range(RECORDS)))
call("POST", "/runs")
call("PUT", "/inputs/items/batches/slow", lines(dict(id=n, millis=1000) for n in range(RECORDS)))
# A challenger's grace for a busy leader is at its longest after two minutes of work.
time.sleep(125)
old = next(it for it in CONTROL if leads(it))
split = Faults(cluster, 1)._hearing_only([old], [old])
next(split)
replaced = within(150, lambda: any(leads(it) for it in CONTROL if it != old))
next(split, None)
verdict(not replaced, "another server took over" if replaced else f"{old} has kept the lead")
