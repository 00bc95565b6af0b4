#!/usr/bin/env python3
"""A step finds its dictionaries with Files.walk(app, 1), which does not descend. The store is app/store. Every run fails, as "the folder changed".
The control lists the same folder with Files.list."""
from common import *
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=3 -XX:TieredStopAtLevel=1"


def harm(name, call):
    write(f"{name}-app/a.dict", ["x"])
    job = build(name, """record Doc(long id, String text) {}
      static class Dicts { static final String COUNT; static {
        try (var files = java.nio.file.Files.%s) { COUNT = "" + files.filter(f -> f.toString().endsWith(".dict")).count(); } catch (java.io.IOException e) { throw new IllegalStateException(e); } } }
      public void define(Pipeline p) { p.output("out", p.input(Input.of("in", Doc.class, "id")).map(Doc.class, d -> new Doc(d.id(), Dicts.COUNT)), "id"); }"""
                % (call % f'java.nio.file.Path.of("{WORK}/{name}-app")'), name + ".jar")
    store = name + "-app/store"
    df("init", store, "--pipeline", name, "--jar", job, "--partitions", "2")
    for n in range(2):
        df("submit", store, write("a.jsonl", [dict(id=n, text="")]))
        done = attempt("run", store, "--mode", "incremental", "--json")
        if done.returncode:
            return f"run {n + 1} fails: {done.stderr.strip().splitlines()[-1][:150]}"
    return "" if "incremental run was asked" in done.stdout else "the second run is a full one"


if text := harm("Control", "list(%s)"):
    broken(text)
text = harm("Shallow", "walk(%s, 1)")
verdict(text, text or "the job runs incrementally")
