#!/usr/bin/env python3
"""A step loads its model from a file on first use, and logs to a file with java.util.logging. The log's name is taken for a file that the step reads,
so every run after the first ends with "During the run, the file ... changed". Nothing is ever published again."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
with open("model.txt", "w") as out:
    out.write("7")


def trial(name, handler):
    job = build(name, """record Page(long id) {} record Score(long id, long score) {}
      static class Model {
        static final java.util.logging.Logger LOG = java.util.logging.Logger.getLogger("scores");
        static final long WEIGHT;
        static { try {
          LOG.setUseParentHandlers(false);
          LOG.addHandler(%s);
          WEIGHT = Long.parseLong(java.nio.file.Files.readString(java.nio.file.Path.of("%s/model.txt")));
          LOG.info("The model is loaded.");
        } catch (java.io.IOException e) { throw new java.io.UncheckedIOException(e); } } }
      public void define(Pipeline p) {
        p.output("scores", p.input(Input.of("pages", Page.class, "id")).map(Score.class, x -> new Score(x.id(), x.id() * Model.WEIGHT)), "id"); }""" % (handler, WORK), f"{name}.jar")
    store = f"{WORK}/{name}-store"
    df("init", store, "--pipeline", name, "--jar", job, "--partitions", "2")
    runs = []
    for n, mode in ((1, "auto"), (2, "auto"), (3, "auto"), (4, "full")):
        df("submit", store, write(f"{n}.jsonl", [dict(id=n)]))
        runs.append(attempt("run", store, "--mode", mode, timeout=300))
    got = sorted(row["score"] for row in rows(store, "scores"))
    return got != [7, 14, 21, 28] or any(run.returncode for run in runs), f"runs exit {[run.returncode for run in runs]}, scores {got}. {runs[-1].stderr.strip()[-300:]}"


failed, text = trial("Console", "new java.util.logging.ConsoleHandler()")
if failed:
    broken("control:", text)
verdict(*trial("ToFile", f'new java.util.logging.FileHandler("{WORK}/scores.log", true)'))
