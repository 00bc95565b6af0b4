#!/usr/bin/env python3
"""`define` reads a costly map's prompt from a file, which is edited at an upgrade. The first run is to stop, and does after 416f7b0e (the control).
After c24ba823 it publishes the answers of both prompts. Needs $OLD_416F7B0E and $OLD_C24BA823."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx600m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
MAKERS = {"416f7b0e": os.environ.get("OLD_416F7B0E"), "c24ba823": os.environ.get("OLD_C24BA823")}
first, second = write("a.jsonl", [dict(id=1, text="tea")]), write("b.jsonl", [dict(id=2, text="cake")])
JAR = build("Topics", """record Doc(long id, String text) {}
  static String read(String p) { try { return java.nio.file.Files.readString(java.nio.file.Path.of(p)); } catch (java.io.IOException e) { throw new java.io.UncheckedIOException(e); } }
  public void define(Pipeline p) { String prompt = read("%s/prompt.txt");
    var topic = dev.deltaforge.api.costly.CostlyMap.of("topic", String.class, String.class, text -> prompt).version("1");
    p.output("topics", p.input(Input.of("docs", Doc.class, "id")).costlyMap(topic, Doc::text, Doc.class, (d, answer) -> new Doc(d.id(), answer)), "id"); }""" % WORK)


def mixes(release, prompt="new"):
    store, maker = f"{WORK}/{release}-{prompt}", MAKERS[release] or broken("needs the command of", release)
    open("prompt.txt", "w").write("old")
    for args in (["init", store, "--pipeline", "Topics", "--jar", JAR, "--partitions", "2"], ["submit", store, first], ["run", store], ["submit", store, second]):
        subprocess.run([maker, *args], capture_output=True).returncode and broken(args)
    open("prompt.txt", "w").write(prompt)
    run = attempt("run", store)
    got = sorted(row["text"] for row in rows(store, "topics"))
    print(f"  {release}, prompt {prompt}: run exits {run.returncode}, answers {got}", flush=True)
    return len(set(got)) > 1


(mixes("416f7b0e") or mixes("c24ba823", "old")) and broken("the control")
verdict(mixes("c24ba823"), "whether an upgrade from c24ba823 mixes the answers of two prompts")
