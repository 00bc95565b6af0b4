#!/usr/bin/env python3
"""A costly map holds a prepared HTTP request, which names the model. The model is edited in the source, and the label is not. `deploy` does not refuse, and one table has the answers of both."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
first, second = write("a.jsonl", [dict(id=1, text="tea")]), write("b.jsonl", [dict(id=2, text="cake")])


def job(jar, set_up, function):
    return build("Topics", """record Doc(long id, String text) {}
      static String read(String p) { try { return java.nio.file.Files.readString(java.nio.file.Path.of(p)); } catch (java.io.IOException e) { throw new java.io.UncheckedIOException(e); } }
      public void define(Pipeline p) { %s
        var topic = dev.deltaforge.api.costly.CostlyMap.of("topic", String.class, String.class, text -> %s).version("1");
        p.output("topics", p.input(Input.of("docs", Doc.class, "id")).costlyMap(topic, Doc::text, Doc.class, (d, answer) -> new Doc(d.id(), answer)), "id");
      }""" % (set_up, function), jar)


def trial(name, version):
    """`version(word)` gives the job whose prompt is that word. Returns whether the table has answers of both."""
    store = f"{WORK}/{name}"
    df("init", store, "--pipeline", "Topics", "--jar", version("old"), "--partitions", "2")
    df("submit", store, first)
    df("run", store)
    deploy = attempt("deploy", store, "--jar", version("new"))
    df("submit", store, second)
    run = attempt("run", store)
    got = [row["text"] for row in rows(store, "topics")]
    text = f"{name}: deploy exits {deploy.returncode}, run exits {run.returncode}, answers {got}"
    print(" ", text, flush=True)
    return len(set(got)) > 1, text


mixed, text = trial("control", lambda word: job("job.jar", f'String prompt = "{word}" + "".trim();', "prompt"))
if mixed:
    broken(text)
verdict(*trial("request", lambda word: job("job.jar", f'var request = java.net.http.HttpRequest.newBuilder(java.net.URI.create("http://127.0.0.1/{word}"));',
                                           "request.copy().build().uri().getPath()")))  # The path stands for the reply.
