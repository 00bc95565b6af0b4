#!/usr/bin/env python3
"""While a job with another `orderedBy` is being built, lines are read without the live job's order, even if that job
never goes live. Late lines replace newer records, during the build and after its cancellation.
A refused deployment passes, if the same lines then give the right rows."""
import functools

from common import SMALL, attempt, broken, build, df, lines, use_java, verdict
from servers_lib import Server

use_java(f"-Xmx700m {SMALL}")
build(
    "Prices",
    """
  record Price(String item, int cents) {}
  public void define(Pipeline p) {
    Input<Price> quotes = Input.of("quotes", Price.class, "item").orderedBy(p.parameters().string("order", "seen"));
    int millis = p.parameters().integer("millis", 0);  // Stands for a backfill that takes long.
    p.output("prices", p.input(quotes).map(Price.class, price -> {
      try { Thread.sleep(millis); } catch (InterruptedException e) { throw new IllegalStateException(e); }
      return price;
    }), "item");
  }""",
)


def outcome(store, port, order):
    df("init", store, "--pipeline", "Prices", "--jar", "job.jar")
    server = Server(store, "--every", "now", port=port).started()
    ok = functools.partial(server.ok, timeout=120)

    def send(id, *quotes):
        ok("PUT", f"/v1/inputs/quotes/batches/{id}", lines({"item": i, "cents": n, "seen": n} for i, n in quotes))
        ok("POST", "/v1/runs")

    send("first", ("a", 30), ("b", 10))
    deployed = attempt("deploy", store, "--jar", "job.jar", "--param", f"order={order}", "--param", "millis=150000")
    is_refused = order != "seen" and "as fixed as its key" in deployed.stderr
    send("during", ("a", 20), ("b", 30))
    if not is_refused:
        ok("POST", "/v1/deployments/cancellations", headers={"DeltaForge-Up-To": "1000000"})
    send("after", ("b", 20))
    states = sorted(it["state"] for it in ok("GET", "/v1/deployments")["deployments"])
    if states != (["live"] if is_refused else ["failed", "live"]):
        broken(states)
    found = {row["item"]: row["cents"] for row in ok("GET", "/v1/tables/prices/rows")["rows"]}
    server.kill()
    return found


WANTED = {"a": 30, "b": 30}
if (control := outcome("control", 8101, "seen")) != WANTED:
    broken("the control has", control)
found = outcome("store", 8102, "sequence")
verdict(found != WANTED, f"the only job that was ever live is ordered by 'seen', and has {found} for {WANTED}")
