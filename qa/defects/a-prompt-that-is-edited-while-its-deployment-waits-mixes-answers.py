#!/usr/bin/env python3
"""`define` reads a costly map's prompt from a file, which is edited between `deploy` and the build. That fails the build (the control). But the build publishes
if an earlier release made the deployment, if the function also captures the time, or if it was deployed with --keep-answers for a new key. One table then has the answers of both prompts.
The earlier release is $OLD_416F7B0E."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
OLD = os.environ.get("OLD_416F7B0E") or broken("needs $OLD_416F7B0E")
first, second = write("a.jsonl", [dict(id=1, text="tea")]), write("b.jsonl", [dict(id=2, text="cake")])
job = lambda jar, start, more: build("Topics", """record Doc(long id, String text) {}
  static String read(String p) { try { return java.nio.file.Files.readString(java.nio.file.Path.of(p)); } catch (java.io.IOException e) { throw new java.io.UncheckedIOException(e); } }
  public void define(Pipeline p) { String prompt = read("%s/prompt.txt"); long start = %s;
    var topic = dev.deltaforge.api.costly.CostlyMap.of("topic", String.class, String.class, text -> start > 0 ? prompt : "").version("1");
    Rows<Doc> docs = p.input(Input.of("docs", Doc.class, "id"));
    p.output("topics", docs.costlyMap(topic, Doc::text, Doc.class, (d, answer) -> new Doc(d.id(), answer)), "id"); %s
  }""" % (WORK, start, more), jar)


def mixes(name, maker, start, then=None):
    store = f"{WORK}/{name}"
    one, two = job(f"{name}-1.jar", start, ""), job(f"{name}-2.jar", then or start, 'p.output("copy", docs, "id");')
    open("prompt.txt", "w").write("old")
    for args in (["init", store, "--pipeline", "Topics", "--jar", one, "--partitions", "2"], ["submit", store, first], ["run", store], ["submit", store, second],
                 ["deploy", store, "--jar", two, "--keep-answers", "topic"]):
        done = subprocess.run([maker, *args], capture_output=True, text=True)
        done.returncode and broken(args, done.stderr)
    open("prompt.txt", "w").write("new")
    run = attempt("run", store)
    got = sorted(row["text"] for row in rows(store, "topics"))
    print(f"  {name}: run exits {run.returncode}, answers {got}, verify exits {attempt('verify', store).returncode}. {run.stderr.strip()[-200:] if run.returncode else ''}", flush=True)
    return len(set(got)) > 1


mixes("control", SCRIPT, "1") and broken("the control")
mixed = [case[0] for case in (("upgrade", OLD, "1"), ("time", SCRIPT, "System.currentTimeMillis()"), ("key", SCRIPT, "1", "2")) if mixes(*case)]
verdict(bool(mixed), f"answers of two prompts are mixed with: {mixed}")
