#!/usr/bin/env python3
"""A build has paid for all its answers, and a check holds it while the live job publishes. `cancel --deployment` ends
the build's lease at once, but the build takes up to a second to notice, and to move its answers to safety. A clean-up
in that second deletes them, and the corrected job pays again. In the control the clean-up comes five seconds later."""
import collections
import json
import time
import urllib.request

from common import broken, build, df, until, verdict
from changing_a_job_lib import Service, serve, status, submit

build("Embed", """
  record Doc(long id, String text) {}

  public void define(Pipeline p) {
    String service = p.parameters().string("service"), model = p.parameters().string("model");
    int least = p.parameters().integer("least");
    var embed = dev.deltaforge.api.costly.CostlyMap.of("embed", String.class, String.class, text -> {
      try (var in = new java.net.URL(service + model + text).openStream()) {
        return new String(in.readAllBytes());
      }
    }).version(model);
    p.output("vectors", p.input(Input.of("docs", Doc.class, "id"))
        .costlyMap(embed, Doc::text, Doc.class, (doc, vector) -> new Doc(doc.id(), vector))
        .filter(doc -> doc.id() >= least), "id");
    p.expect("vectors").shrinksAtMost(0.1);
  }""")
SERVICE = Service()
FLAGS = ["--jar", "job.jar", "--param", f"service={SERVICE.url}"]
df("init", "store", "--pipeline", "Embed", "--partitions", "2", *FLAGS, "--param=model=first", "--param=least=0")
URL = serve("store")
submit(URL, [{"id": i, "text": f"-{i}"} for i in range(200)])
df("run", URL)


def paid_twice(model, pause):
    df("deploy", "store", *FLAGS, f"--param=model={model}", "--param=least=100")
    until(lambda: status(URL).get("holds"), 90) or broken("the deployment was not held")
    submit(URL, [{"id": 0, "text": f"-{model}"}])
    df("run", URL)
    time.sleep(3)
    with urllib.request.urlopen(f"{URL}/v1/deployments", timeout=60) as answer:
        number = json.load(answer)["deployments"][0]["number"]
    for path, headers in (("deployments/cancellations", {"DeltaForge-Up-To": str(number)}), ("cleanups", {})):
        request = urllib.request.Request(f"{URL}/v1/{path}", headers=headers, method="POST")
        urllib.request.urlopen(request, timeout=60).read()
        time.sleep(pause)
    df("deploy", "store", *FLAGS, f"--param=model={model}", "--param=least=0")
    if not until(lambda: (now := status(URL)) and not now.get("deployment"), 90):
        broken("the corrected job did not go live")
    return sum(count > 1 for value, count in collections.Counter(SERVICE.asked).items() if value.startswith(model))


if control := paid_twice("control", 5):
    broken("the control asked twice for", control, "values")
found = [paid_twice(f"model{i}", 0) for i in range(4)]
verdict(any(found), f"of 200 answers, those paid for again in four tries: {found}")
