#!/usr/bin/env python3
"""A costly map's function captures an API key that only the runs have, and an HttpClient. Another step is added, and deployed with --keep-answers from a shell without the key.
Neither the key nor the function has changed, yet the build fails. So does every deployment of a function that captures the name of its process, even of the same jar.
In the control the shell has the key."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx600m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
first = write("a.jsonl", [dict(id=1, text="tea")])
job = lambda jar, value, more="": build("Topics", """record Doc(long id, String text) {}
  public void define(Pipeline p) { String header = %s; var http = java.net.http.HttpClient.newHttpClient();
    Rows<Doc> docs = p.input(Input.of("docs", Doc.class, "id")); %s
    var topic = dev.deltaforge.api.costly.CostlyMap.of("topic", String.class, String.class, text -> (header + http).isEmpty() ? "" : text).version("1");
    p.output("topics", docs.costlyMap(topic, Doc::text, Doc.class, (d, answer) -> new Doc(d.id(), answer)), "id"); }""" % (value, more), jar)
KEY = 'System.getenv().getOrDefault("API_KEY", "")'
ONE, TWO = job("one.jar", KEY), job("two.jar", KEY, 'p.output("long", docs.filter(d -> d.text().length() > 1), "id");')
NAMED = job("named.jar", "java.lang.management.ManagementFactory.getRuntimeMXBean().getName()")


def fails(name, one, two, key_of_shell):
    store, shell, runs = f"{WORK}/{name}", dict(os.environ, API_KEY=key_of_shell), dict(os.environ, API_KEY="secret")
    df("init", store, "--pipeline", "Topics", "--jar", one, "--partitions", "2", env=shell), df("submit", store, first, env=shell), df("run", store, env=runs)
    df("deploy", store, "--jar", two, "--keep-answers", "topic", env=shell)
    run = attempt("run", store, env=runs)
    state = json.loads(df("deployments", store, "--json"))["deployments"][0]["state"]
    print(f"  {name}: run exits {run.returncode}, the deployment is {state}. {run.stderr.splitlines()[-1] if run.returncode else ''}", flush=True)
    return state != "live"


fails("control", ONE, TWO, "secret") and broken("the control")
failed = ["key"] * fails("key", ONE, TWO, "") + ["process"] * fails("process", NAMED, NAMED, "")
verdict(bool(failed), f"sound deployments with --keep-answers that failed: {failed}")
