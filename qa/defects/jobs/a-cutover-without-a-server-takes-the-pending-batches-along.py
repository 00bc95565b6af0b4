"""Without a server, the version that switches to a new job also publishes the pending batches.

Promise: the cutover "has no new batch, so its `changes` are exactly those of the new code". The guide's first
example is `deploy`, `run`, and `changes # what the new code changed`.

Trigger: plain use. A batch is pending when `run` or `deploy --wait` builds a deployment. Here the new code
changes no row of `totals`, and yet the cutover's changes show one. No version has that input under the old job,
so the two causes cannot be told apart afterwards, and `log` blames both. A server makes two versions, as
promised.

Cause: DeploymentRunner.buildUnlessOthersDo builds with `takesPending`, on purpose, to save a version
(Cutover.build). Only `--hold` turns that off.
"""

import json

from common import broken, build, df, verdict, write
from servers_lib import Server

build(
    "Sales",
    """
  public record Sale(long id, String shop, long cents) {}
  public record Total(String shop, long sales, long cents) {}
  public void define(Pipeline p) {
    int most = p.parameters().integer("most");
    p.output("totals", p.input(Input.of("sales", Sale.class, "id")).filter(it -> it.cents() < most)
        .groupBy(String.class, Sale::shop).totals("add up", Total.class, Sale::cents), "shop");
  }""",
)


def cutover(store, is_served):
    df("init", store, "--pipeline", "Sales", "--jar", "job.jar", "--param", "most=1000", "--partitions", "2")
    df("submit", store, write("1.jsonl", [dict(id=1, shop="Oslo", cents=5)]))
    df("run", store)
    df("submit", store, write("2.jsonl", [dict(id=2, shop="Oslo", cents=7)]), "--id", "pending")
    target = Server(store, "--every", "off").started().url if is_served else store
    df("deploy", store, "--jar", "job.jar", "--param", "most=2000", *["--wait"] * is_served)
    df("run", target)
    versions = json.loads(df("history", store, "--json"))["versions"][::-1]
    first = next(it for it in versions if it["job"] != versions[0]["job"])
    return first["batches"], df("changes", store, "totals", "--to", str(first["version"])).split()


if cutover("control", True) != ([], []):
    broken("a server's cutover has batches too")
batches, changes = cutover("case", False)
verdict(batches, f"the cutover has the batches {batches}, and its changes are {changes}")
