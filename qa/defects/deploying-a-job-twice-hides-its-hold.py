#!/usr/bin/env python3
"""The same `deploy` is repeated while a server builds it, as a script does that retries. The build goes on under the
first deployment's number. A check holds its cutover, but only holds of the second number are shown or can be
approved, so the deployment stays `building` for an hour. The control deploys once."""
from common import attempt, broken, build, df, verdict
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


def problem(store, repeats):
    df("init", store, "--pipeline", "Docs", "--jar", "job.jar", "--partitions", "2")
    submit(store, [{"id": i, "words": i} for i in range(100)])
    df("run", store)
    url = serve(store)
    df("deploy", store, "--jar", "job.jar", "--param", "least=50")
    first = (within(90, lambda: status(url).get("holds")) or broken("the deployment was not held"))[0]["id"]
    if repeats:
        df("deploy", store, "--jar", "job.jar", "--param", "least=50")
    submit(url, [{"id": 100, "words": 100}])
    df("run", url)

    def is_live():
        now = status(url)
        for hold in now.get("holds") or []:
            attempt("approve", url, "--hold", hold["id"])
        return now and not now.get("deployment")

    if within(45, is_live):
        return None
    now = status(url)
    return (
        f"after 45 s the deployment is {now['deployment']['state']}, the status has the holds {now.get('holds')}, "
        f"and approve says: {failure_of(attempt('approve', url, '--hold', first))}"
    )


if control := problem("control", False):
    broken("the control gave", control)
found = problem("store", True)
verdict(found, found or "the repeated deployment was shown as held, approved and published")
