#!/usr/bin/env python3
"""On first use a step copies all system properties or variables, as Typesafe Config, Spring and Commons Configuration do, and looks one up in the copy.
The setting changes, and the next run mixes rows. The control asks System for it."""
from common import *
OPTIONS = "-Xmx512m -XX:ActiveProcessorCount=2"
os.environ["DELTAFORGE_JAVA_OPTS"] = OPTIONS
# A library, in a package of its own.
os.makedirs("org/conf")
with open("org/conf/Conf.java", "w") as out:
    out.write("""package org.conf; import java.util.*;
      public class Conf {
        public static String direct(String key) { return System.getProperty(key); }
        public static String properties(String key) { Map<Object, Object> all = new HashMap<>(); for (var e : System.getProperties().entrySet()) all.put(e.getKey(), e.getValue()); return Tree.find(all, key); }
        public static String variables(String key) { return Tree.find(new HashMap<>(System.getenv()), key); } }
      class Tree { static String find(Map<?, ?> all, String key) { return (String) all.get(key); } }""")
library = compile_jar("org/conf/Conf.java", "conf.jar")
home = os.path.dirname(SCRIPT)
api = [path for lib in ("lib", "dist/target/deltaforge/lib") for path in glob.glob(f"{home}/{lib}/core/deltaforge-api-*.jar")][0]


def trial(how):
    with open("Mine.java", "w") as out:
        out.write("""import dev.deltaforge.api.*; import dev.deltaforge.api.input.*;
          public class Mine implements Job { record Doc(long id, String text) {}
            static class Holder { static final String WORD = org.conf.Conf.%s("MY_WORD"); }
            public void define(Pipeline p) { p.output("out", p.input(Input.of("in", Doc.class, "id")).map(Doc.class, d -> new Doc(d.id(), Holder.WORD)), "id"); } }""" % how)
    if subprocess.run(["javac", "-cp", f"{api}:{library}", "-d", how, "Mine.java"]).returncode or subprocess.run(["jar", "cf", how + ".jar", "-C", how, "."]).returncode:
        broken("javac")
    for n, word in enumerate(["old", "new"]):
        env = dict(os.environ, MY_WORD=word, DELTAFORGE_JAVA_OPTS=f"{OPTIONS} -DMY_WORD={word}")
        if not n:
            df("init", how + "-store", "--pipeline", "Mine", "--jar", how + ".jar", "--jar", library, "--partitions", "2", env=env)
        df("submit", how + "-store", write("a.jsonl", [dict(id=n, text="")]), env=env)
        if attempt("run", how + "-store", "--mode", "incremental", env=env).returncode and not n:
            broken("first run")
    return [row["text"] for row in rows(how + "-store", "out")]


if (got := trial("direct")) != ["new", "new"]:
    broken("control:", got)
mixed = [f"{how} {got}" for how in ("properties", "variables") if len(set(got := trial(how))) > 1]
verdict(bool(mixed), "one version has rows of two settings: " + "; ".join(mixed) if mixed else "no version mixes two values")
