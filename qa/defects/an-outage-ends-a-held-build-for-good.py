#!/usr/bin/env python3
"""A check holds a deployment, and the server keeps its build up to date. One round meets a short outage of a costly
map's service. The build is never started again, so the batch that corrects the violation does not publish it, and
`status` goes on showing the corrected row. The control has no outage."""
from common import broken, build, df, verdict
from changing_a_job_lib import Service, serve, status, submit, within

build(
    "Docs",
    """
  record Doc(long id, String text, boolean owned) {}
  record Label(long id, String label) {}

  public void define(Pipeline p) {
    String service = p.parameters().string("service", "");
    Rows<Doc> docs = p.input(Input.of("docs", Doc.class, "id"));
    p.output("docs", docs, "id");
    if (!service.isEmpty()) {
      var classify = dev.deltaforge.api.costly.CostlyMap.of("classify", String.class, String.class, text -> {
        try (var in = new java.net.URL(service + text).openStream()) {
          return new String(in.readAllBytes());
        }
      }).version("1");
      p.output("labels", docs.costlyMap(classify, Doc::text, Label.class, (doc, label) -> new Label(doc.id(), label)), "id");
      p.output("unowned", docs.filter(doc -> !doc.owned()), "id");
      p.expect("unowned").isEmpty();
    }
  }""",  # noqa: E501
)


def problem(store, has_outage):
    service = Service()
    df("init", store, "--pipeline", "Docs", "--jar", "job.jar", "--partitions", "2")
    url = serve(store)
    submit(url, [{"id": i, "text": f"text{i}", "owned": i != 7} for i in range(20)])
    df("run", url)
    df("deploy", store, "--jar", "job.jar", "--param", f"service={service.url}")
    within(90, lambda: status(url).get("holds")) or broken("the deployment was not held")
    service.refuses = lambda value: has_outage
    submit(url, [{"id": 20, "text": "new", "owned": True}])
    within(
        90, lambda: "new" in service.asked or "classify" in str(status(url).get("deployment", {}).get("failure"))
    ) or broken("the build did not catch up")
    service.refuses = lambda value: False
    submit(url, [{"id": 7, "text": "text7", "owned": True}])
    df("run", url)
    if within(75, lambda: (now := status(url)) and not now.get("deployment")):
        return None
    now = status(url)
    return (
        f"75 s after the correction the deployment is {now['deployment']['state']}, and is held for"
        f" {[check['examples'] for hold in now.get('holds', []) for check in hold['checks']]}"
    )


if control := problem("control", False):
    broken("the control gave", control)
found = problem("store", True)
verdict(found, found or "the build started again, and went live after the correction")
