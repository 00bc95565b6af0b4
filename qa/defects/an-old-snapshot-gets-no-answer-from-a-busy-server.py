#!/usr/bin/env python3
"""The snapshot's guard takes its own refusal for a lost race, and starts again whenever a version was published
meanwhile. So it never ends while versions come faster than it reads, even if they are all for another input."""
from common import broken, build, df, verdict
from sending_data_lib import lines, ok, start, steady_uploads, timed, working_in

build(
    "Shop",
    """
  record Price(long item, int cents) {}
  record Click(long id) {}
  public void define(Pipeline p) {
    p.output("prices", p.input(Input.of("quotes", Price.class, "item").orderedBy("seen")), "item");
    p.output("ids", p.input(Input.of("clicks", Click.class, "id")), "id");
  }""",
)
df("init", "store", "--pipeline", "Shop", "--jar", "job.jar")
server = start("serve", "store", 8101, "--every", "now")


def dump(day):
    return b"".join(b'{"item":%d,"cents":%d,"seen":%d}\n' % (i, day * (i == 0), day) for i in range(1_000_000))


ok(8101, "PUT", "/v1/inputs/quotes/batches/tuesday?snapshot=true", dump(2))
ok(8101, "POST", "/v1/runs")
status, usual = timed(8101, "PUT", "/v1/inputs/quotes/batches/control?snapshot=true", dump(1))
if status != 400:
    broken("the control got", status)
with steady_uploads(8101, "/v1/inputs/clicks/batches/{}", lambda: lines([{"id": 1}])):
    status, took = timed(
        8101, "PUT", "/v1/inputs/quotes/batches/monday?snapshot=true", dump(1), timeout=max(60, 10 * usual)
    )
    print("still being judged:", working_in(server, "SnapshotGuard.measure"))
verdict(
    status != 400, f"an idle server refuses Monday's dump in {usual} s; a busy one's answer after {took} s is {status}"
)
