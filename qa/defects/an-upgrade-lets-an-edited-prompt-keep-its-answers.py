#!/usr/bin/env python3
"""`define` reads a costly map's prompt from a file. The file is edited and the label is not, which stops the next run (the control). If that run is the first
after an upgrade, or the build of a waiting deployment, it publishes instead: one table has the answers of both prompts, for good, and `verify` passes.
The upgrade needs $OLD_416F7B0E."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
OLD = os.environ.get("OLD_416F7B0E")
first, second = write("a.jsonl", [dict(id=1, text="tea")]), write("b.jsonl", [dict(id=2, text="cake")])
job = lambda jar, more: build("Topics", """record Doc(long id, String text) {}
  static String read(String p) { try { return java.nio.file.Files.readString(java.nio.file.Path.of(p)); } catch (java.io.IOException e) { throw new java.io.UncheckedIOException(e); } }
  public void define(Pipeline p) { String prompt = read("%s/prompt.txt");
    var topic = dev.deltaforge.api.costly.CostlyMap.of("topic", String.class, String.class, text -> prompt).version("1");
    Rows<Doc> docs = p.input(Input.of("docs", Doc.class, "id"));
    p.output("topics", docs.costlyMap(topic, Doc::text, Doc.class, (d, answer) -> new Doc(d.id(), answer)), "id"); %s
  }""" % (WORK, more), jar)
ONE, TWO = job("one.jar", ""), job("two.jar", 'p.output("copy", docs, "id");')


def trial(name, maker, deploys=False):
    store = f"{WORK}/{name}"
    open("prompt.txt", "w").write("old")
    for args in (["init", store, "--pipeline", "Topics", "--jar", ONE, "--partitions", "2"], ["submit", store, first], ["run", store], ["submit", store, second]):
        subprocess.run([maker, *args], capture_output=True).returncode and broken(args)
    deploys and df("deploy", store, "--jar", TWO, "--keep-answers", "topic")
    open("prompt.txt", "w").write("new")
    run = attempt("run", store)
    got = sorted(row["text"] for row in rows(store, "topics"))
    print(f"  {name}: run exits {run.returncode}, answers {got}, verify exits {attempt('verify', store).returncode}. {run.stderr.strip()[-200:] if run.returncode else ''}", flush=True)
    return len(set(got)) > 1


trial("control", SCRIPT) and broken("the control")
mixed = ["upgrade"] * bool(OLD and trial("upgrade", OLD)) + ["deployment"] * trial("deployment", SCRIPT, True)
verdict(bool(mixed), f"answers of two prompts are mixed after: {mixed}")
