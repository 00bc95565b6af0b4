#!/usr/bin/env python3
"""A step loads the *.dict files of a folder with Files.walk(folder, 1). The folder is a checkout, whose .git holds 4,200 files. A dictionary is added, and the next version mixes old and new rows.
In the control .git holds 10 files."""
from common import *
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=3 -XX:TieredStopAtLevel=1"


def values(name, objects):
    folder = f"{WORK}/{name}-dicts"
    write(folder + "/a.dict", ["a"])
    for n in range(objects):
        write(f"{folder}/.git/objects/{n}", [])
    # The name is put together, as from a base folder and a language, so only the walk shows it.
    job = build(name, """record Doc(long id, String text) {}
      static String load(String which) {
        try (var files = java.nio.file.Files.walk(java.nio.file.Path.of("%s-" + which), 1)) {
          StringBuilder all = new StringBuilder();
          for (var f : files.filter(it -> it.toString().endsWith(".dict")).sorted().toList()) all.append(java.nio.file.Files.readString(f).strip());
          return all.toString();
        } catch (java.io.IOException e) { throw new IllegalStateException(e); } }
      static final Map<String, String> LOADED = new java.util.concurrent.ConcurrentHashMap<>();
      public void define(Pipeline p) { p.output("out", p.input(Input.of("in", Doc.class, "id")).map(Doc.class, d -> new Doc(d.id(), LOADED.computeIfAbsent(d.text(), it -> load(it)))), "id"); }"""
                % f"{WORK}/{name}", name + ".jar")
    store = name + "-store"
    df("init", store, "--pipeline", name, "--jar", job, "--partitions", "2")
    for n in range(2):
        df("submit", store, write("a.jsonl", [dict(id=n, text="dicts")]))
        if attempt("run", store, "--mode", "incremental").returncode and n == 0:
            broken("the first run fails")
        write(folder + "/b.dict", ["b"])
    return sorted({row["text"] for row in rows(store, "out")})


if (seen := values("Control", 10)) != ['"a""b"']:
    broken("control", seen)
seen = values("Large", 4200)
verdict(len(seen) > 1, f"one version holds the values {seen}")
