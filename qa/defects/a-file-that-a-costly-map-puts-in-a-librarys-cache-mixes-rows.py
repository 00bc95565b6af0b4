#!/usr/bin/env python3
"""A method asks a library's cache for labels, and on a miss reads their file and puts them there, as with Guava's or Caffeine's getIfPresent and put.
A costly map's function calls it first, and a step uses the labels. The file is edited, and the next version mixes rows. In the control only the step calls it."""
from common import *
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
os.makedirs("org/caches")
with open("org/caches/Cache.java", "w") as out:
    out.write("""package org.caches;
      public class Cache { private final java.util.Map<String, String> all = new java.util.concurrent.ConcurrentHashMap<>();
        public String getIfPresent(String key) { return all.get(key); } public void put(String key, String value) { all.put(key, value); } }""")
library = compile_jar("org/caches/Cache.java", "caches.jar")
api = [path for lib in ("lib", "dist/target/deltaforge/lib") for path in glob.glob(f"{os.path.dirname(SCRIPT)}/{lib}/core/deltaforge-api-*.jar")][0]


def values(name, answer):
    with open("Mine.java", "w") as out:
        out.write("""import dev.deltaforge.api.*; import dev.deltaforge.api.input.*; import java.nio.file.*;
          public class Mine implements Job { record Doc(long id, String text) {}
            static final org.caches.Cache CACHE = new org.caches.Cache();
            static String labels(String language) {
              String text = CACHE.getIfPresent(language);
              if (text == null) {
                try { text = Files.readString(Path.of("%s", language + ".labels")).strip(); } catch (java.io.IOException e) { throw new IllegalStateException(e); }
                CACHE.put(language, text); }
              return text; }
            public void define(Pipeline p) {
              var classify = dev.deltaforge.api.costly.CostlyMap.of("classify", String.class, String.class, text -> %s).version("1");
              p.output("out", p.input(Input.of("in", Doc.class, "id")).costlyMap(classify, Doc::text, Doc.class, (d, language) -> new Doc(d.id(), labels(language))), "id"); } }""" % (WORK, answer))
    if subprocess.run(["javac", "-cp", f"{api}:{library}", "-d", name, "Mine.java"]).returncode or subprocess.run(["jar", "cf", name + ".jar", "-C", name, "."]).returncode:
        broken("javac")
    df("init", name + "-store", "--pipeline", "Mine", "--jar", name + ".jar", "--jar", library, "--partitions", "2")
    for n in range(2):
        write("en.labels", [n])
        df("submit", name + "-store", write("a.jsonl", [dict(id=n, text=f"t{n}")]))
        df("run", name + "-store", "--mode", "incremental")
    return sorted({row["text"] for row in rows(name + "-store", "out")})


if (seen := values("Control", '"en"')) != ["1"]:
    broken("control", seen)
seen = values("Shared", 'labels("en").isEmpty() ? "" : "en"')
verdict(len(seen) > 1, f"values in one version: {seen}")
