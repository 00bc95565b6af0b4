#!/usr/bin/env python3
"""A step walks a folder, and uses only the names of its files. A file is added to a subfolder, and the next version mixes rows. The control also reads each file."""
from common import *
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=3 -XX:TieredStopAtLevel=1"


def values(name, root, path):
    write(f"{name}-release/rules/en/a", [1])
    os.symlink(f"{name}-release", f"{name}-current")
    job = build(name, """record Doc(long id, String text) {}
      static String load(String which) {
        try (var files = java.nio.file.Files.walk(java.nio.file.Path.of("%s-current/" + which))) {
          StringBuilder all = new StringBuilder();
          for (var f : files.filter(it -> java.nio.file.Files.isRegularFile(it)).sorted().toList()) all.append(%s);
          return all.toString();
        } catch (java.io.IOException e) { throw new IllegalStateException(e); } }
      static final Map<String, String> LOADED = new java.util.concurrent.ConcurrentHashMap<>();
      public void define(Pipeline p) { p.output("out", p.input(Input.of("in", Doc.class, "id")).map(Doc.class, d -> new Doc(d.id(), LOADED.computeIfAbsent(d.text(), it -> load(it)))), "id"); }"""
                % (root + name, path), name + ".jar")
    store = name + "-store"
    df("init", store, "--pipeline", name, "--jar", job, "--partitions", "2")
    for n in range(2):
        df("submit", store, write("a.jsonl", [dict(id=n, text="rules")]))
        if attempt("run", store, "--mode", "incremental").returncode and n == 0:
            broken("the first run fails")
        write(f"{name}-release/rules/en/b", [2])
    return sorted({row["text"] for row in rows(store, "out")})


if (seen := values("Control", WORK + "/", "java.nio.file.Files.readString(f).strip()")) != ["12"]:
    broken("control", seen)
seen = values("Names", WORK + "/", "f.getFileName()")
verdict(len(seen) > 1, f"values in one version: {seen}")
