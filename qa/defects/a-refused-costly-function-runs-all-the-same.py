#!/usr/bin/env python3
"""define() reads the prompt of a costly map from a file, which is edited. `deploy` refuses the job. The next plain `run` uses the new prompt under the old label, and one table has the answers of both."""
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
same = job("same.jar", f'String prompt = read("{WORK}/prompt.txt");', "prompt")


def with_file(word):
    with open("prompt.txt", "w") as out:
        out.write(word)
    return same


verdict(*trial("file", with_file))
