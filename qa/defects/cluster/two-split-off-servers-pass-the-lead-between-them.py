"""On S3, the leader and one more control machine lose all links but those to each other, the bucket and the clients.
The third server reaches all workers, and must take over. With ALONE=1, the control, only the leader is split off."""
import os
import sys

from common import ROOT, SCRIPT, build, verdict

sys.path[:0] = [f"{ROOT}/qa/clients-record", f"{ROOT}/python/src"]
from deltaforge import Client  # noqa: E402
from faults import Faults  # noqa: E402
from machines import CONTROL, Cluster, sh, within  # noqa: E402

build("Copy", """public record Item(long id) {}
  public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")), "id"); }""")
cluster = Cluster(SCRIPT, True, "--pipeline Copy --jar job.jar")
client = Client(",".join(f"http://{it}:9032" for it in CONTROL), cluster.token)


def leads(host):
    return "now leads" in sh(f"cat logs/{host}/server*.log | grep -E 'now leads|no longer leads' | tail -1")


for n in range(3):
    client.submit([dict(id=n)], id=f"b{n}")
    client.run()
leader = next(it for it in CONTROL if leads(it))
hosts = [leader] if "ALONE" in os.environ else [leader, next(it for it in CONTROL if it != leader)]
split = Faults(cluster, 1)._hearing_only(hosts, hosts)
next(split)
wanted = client.submit([dict(id=9)], id="late")["input_version"]
published = within(150, lambda: client.status()["input_version"] >= wanted)
next(split, None)
verdict(not published, f"{'a' if published else 'no'} version came after {hosts} were split off")
