#!/usr/bin/env python3
"""A job keeps System.getenv() in a field, and a step looks a word up in a Guava ImmutableMap. Every look-up ends in a StackOverflowError, which is blamed on a sound record.
The control asks for the one variable by name."""
from common import *
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
home = os.path.dirname(SCRIPT)
shipped = lambda pattern: ([path for lib in ("lib", "dist/target/deltaforge/lib") for path in glob.glob(f"{home}/{lib}/{pattern}")] or broken("no", pattern))[0]
guava = shipped("jobs/guava-*.jar")


def trial(name, env):
    with open(f"{name}.java", "w") as out:
        out.write("""import dev.deltaforge.api.*; import dev.deltaforge.api.input.*; import java.util.*;
          public class %s implements Job { record Doc(long id, String text) {}
            static final String SUFFIX = %s;
            static final Map<String, String> NAMES = com.google.common.collect.ImmutableMap.of("de", "German", "en", "English");
            public void define(Pipeline p) {
              p.output("out", p.input(Input.of("in", Doc.class, "id")).map(Doc.class, d -> new Doc(d.id(), NAMES.get(d.text()) + SUFFIX)), "id"); } }""" % (name, env))
    for command in (["javac", "-cp", guava + ":" + shipped("core/deltaforge-api-*.jar"), "-d", name, f"{name}.java"], ["jar", "cf", f"{name}.jar", "-C", name, "."]):
        if subprocess.run(command).returncode:
            broken(command)
    df("init", name + "-store", "--pipeline", name, "--jar", f"{name}.jar", "--jar", guava, "--partitions", "1")
    df("submit", name + "-store", write("a.jsonl", [dict(id=1, text="de")]))
    done = attempt("run", name + "-store")
    return done.stderr[done.stderr.find("deltaforge:"):][:200] if done.returncode else [row["text"] for row in rows(name + "-store", "out")]


if (seen := trial("Control", 'System.getenv().getOrDefault("SUFFIX", "")')) != ["German"]:
    broken("control", seen)
seen = trial("Copy", 'new HashMap<>(System.getenv()).getOrDefault("SUFFIX", "")')
verdict(seen != ["German"], seen)
