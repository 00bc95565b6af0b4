#!/usr/bin/env python3
"""A module's map reads the clock: an offer counts 100 until it ends, and then 1. Once it has ended, its retraction
must stop the run. But a deployment that only adds a table in another module maps the input again, saves the new
hashes, and keeps the old sums. The retraction then passes, and a wrong sum is published for good. The control leaves
the deployment out."""
import os
import time

from common import attempt, broken, build, df, rows, verdict, write

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2"
build(
    "Offers",
    """
  public record Offer(long id, long ends) {}
  public record Total(long offers, long points) {}

  public static final class Points implements JobModule<Rows<Offer>> {
    public Rows<Offer> define(Pipeline p) {
      Rows<Offer> offers = p.input(Input.of("offers", Offer.class, "id"));
      p.output("total", offers.groupAll()
          .totals("total", Total.class, offer -> System.currentTimeMillis() < offer.ends() ? 100 : 1));
      return offers;
    }
  }

  public void define(Pipeline p) {
    Rows<Offer> offers = p.include(Points.class);
    if (p.parameters().flag("list", false)) p.output("offers", offers, "id");
  }""",
)
STORES = ("control", "trial")
for store in STORES:
    df("init", store, "--pipeline", "Offers", "--jar", "job.jar", "--partitions", "4")
ends = time.time() + 25
write("first.jsonl", [{"id": 1, "ends": int(ends * 1000)}] + [{"id": i, "ends": 0} for i in range(2, 101)])
write("delete.jsonl", [{"id": 1, "deleted": True}])
for store in STORES:
    df("submit", store, "first.jsonl")
    df("run", store)
    if rows(store, "total") != [{"offers": 100, "points": 199}]:
        broken("the first version came after the offer's end")
time.sleep(max(0, ends + 1 - time.time()))
RIGHT = [{"offers": 99, "points": 99}]  # At any time of day.


def delete_offer(store):
    df("submit", store, "delete.jsonl")
    return "stopped" if attempt("run", store).returncode else rows(store, "total")


if (control := delete_offer("control")) not in ("stopped", RIGHT):
    broken("the control gave", control)
df("deploy", "trial", "--jar", "job.jar", "--param=list=true")
attempt("run", "trial")  # A fixed build may stop here.
got = delete_offer("trial")
verdict(
    got not in ("stopped", RIGHT),
    f"without the deployment: {control}. After it: {got}. A run from scratch gives {RIGHT}, whatever the clock",
)
