#!/usr/bin/env python3
"""A held deployment adds a hold each time that it catches up. Those holds stay after it is cancelled or superseded,
and are never the ones to be forgotten. Once there are 64, each new hold of a run pushes out the one before, so an
operator cannot approve what `status` showed a moment ago. The control has one held deployment, for a moment."""
import itertools
import subprocess
import time
import urllib.request

from common import SCRIPT, attempt, broken, build, df, verdict
from changing_a_job_lib import failure_of, serve, status, submit, within

build(
    "Docs",
    """
  record Doc(long id, int words) {}

  public void define(Pipeline p) {
    int least = p.parameters().integer("least", 0);
    p.output("docs", p.input(Input.of("docs", Doc.class, "id")).filter(doc -> doc.words() >= least), "id");
    p.expect("docs").shrinksAtMost(0.1);
  }""",
)
TICKS = itertools.count(1000)


def tick(url):
    """Sends a small batch, and returns the ids of the holds that are shown."""
    number = next(TICKS)
    urllib.request.urlopen(
        urllib.request.Request(
            f"{url}/v1/inputs/docs/batches/t{number}", b'{"id": 99, "words": %d}\n' % number, method="PUT"
        ),
        timeout=60,
    ).read()
    return {hold["id"] for hold in status(url).get("holds", [])}


def refusal(store, earlier_holds):
    df("init", store, "--pipeline", "Docs", "--jar", "job.jar", "--partitions", "2")
    url = serve(store)
    submit(url, [{"id": i, "words": i} for i in range(100)])
    df("run", url)
    seen = set()
    # One deployment gathers as many in an hour.
    for least in range(50, 150):
        deploy = subprocess.Popen(
            [SCRIPT, "deploy", store, "--jar", "job.jar", "--param", f"least={least}"], stdout=subprocess.DEVNULL
        )
        earliest = time.time() + 2
        while deploy.poll() is None or time.time() < earliest:
            seen |= tick(url)
            time.sleep(0.15)
        if len(seen) >= earlier_holds:
            break
    else:
        broken("the deployments had only", len(seen), "holds")
    df("cancel", url, "--deployment")
    df("run", url)
    submit(url, [{"id": i, "deleted": True} for i in range(50)])
    shown = (within(60, lambda: status(url).get("holds")) or broken("the run was not held"))[0]["id"]
    tick(url)
    within(60, lambda: status(url)["holds"][0]["id"] != shown) or broken("the next run was not held")
    done = attempt("approve", url, "--hold", shown)
    return done.returncode and failure_of(done)


if control := refusal("control", 1):
    broken("the control gave", control)
found = refusal("store", 64)
verdict(found, f"approving the last hold but one: {found or 'done'}")
