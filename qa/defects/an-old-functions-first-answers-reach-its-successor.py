#!/usr/bin/env python3
"""A costly map has had no value yet, when its function is edited under the same label. `deploy` agrees, as there are no answers. The old job publishes
its first answers during the build, and the new job keeps them, though nobody said --keep-answers."""
from common import *
import time

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"


def job(word):
    """The new job's other step is slow for as long as the file `slow` exists."""
    return build("Topics", """record Doc(long id, String text) {}
      static Doc slowly(Doc d) { try { for (int i = 0; i < 2000 && %s && new java.io.File("%s/slow").exists(); i++) { new java.io.File("%s/building").mkdir(); Thread.sleep(100); } }
        catch (InterruptedException e) { throw new IllegalStateException(e); } return d; }
      public void define(Pipeline p) {
        var topic = dev.deltaforge.api.costly.CostlyMap.of("topic", String.class, String.class, text -> "%s").version("1");
        var docs = p.input(Input.of("docs", Doc.class, "id"));
        p.output("copies", docs.map(Doc.class, Topics::slowly), "id");
        p.output("topics", docs.filter(d -> !d.text().isEmpty()).costlyMap(topic, Doc::text, Doc.class, (d, answer) -> new Doc(d.id(), answer)), "id");
      }""" % (str(word == "new").lower(), WORK, WORK, word), f"{word}.jar")


old, new = job("old"), job("new")


def trial(store, during):
    shutil.rmtree("building", ignore_errors=True)
    df("init", store, "--pipeline", "Topics", "--jar", old, "--partitions", "2")
    df("submit", store, write("0.jsonl", [dict(id=0, text="")]))
    df("run", store)
    deploy = attempt("deploy", store, "--jar", new)
    if deploy.returncode:
        verdict(False, "deploy refuses: " + deploy.stderr.strip())
    if during:
        open("slow", "w").close()
        builder = subprocess.Popen([SCRIPT, "run", store], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        atexit.register(builder.kill)
        for _ in range(900):
            if os.path.exists("building"):
                break
            time.sleep(0.1)
        else:
            broken("the build did not begin")
    df("submit", store, write("1.jsonl", [dict(id=1, text="tea")]))
    df("run", store)
    if during:
        os.remove("slow")
        builder.wait(timeout=200)
    df("submit", store, write("2.jsonl", [dict(id=2, text="cake")]))
    attempt("run", store)
    return [row["text"] for row in rows(store, "topics")]


if trial(f"{WORK}/control", False) != ["new", "new"]:
    broken("control")
got = trial(f"{WORK}/store", True)
verdict(len(set(got)) > 1, f"the table has the answers {got}")
