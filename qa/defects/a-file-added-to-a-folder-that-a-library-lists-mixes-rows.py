#!/usr/bin/env python3
"""A step has a library list a folder, as Commons IO does. A file is added, and the next version mixes rows.
The library is given a File, and then a String. In the control the step lists the folder itself."""
from common import *
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
os.makedirs("org/files")
with open("org/files/Folders.java", "w") as out:
    out.write("""package org.files; import java.io.File;
      public class Folders {
        public static int count(String folder) { return count(new File(folder)); }
        public static int count(File place) { int n = 0; for (File it : place.listFiles()) n += it.isDirectory() ? count(it) : 1; return n; } }""")
library = compile_jar("org/files/Folders.java", "files.jar")
api = [path for lib in ("lib", "dist/target/deltaforge/lib") for path in glob.glob(f"{os.path.dirname(SCRIPT)}/{lib}/core/deltaforge-api-*.jar")][0]


def values(name, count):
    with open("Mine.java", "w") as out:
        out.write("""import dev.deltaforge.api.*; import dev.deltaforge.api.input.*;
          public class Mine implements Job { record Doc(long id, String text) {}
            public void define(Pipeline p) { p.output("out", p.input(Input.of("in", Doc.class, "id")).map(Doc.class, d -> new Doc(d.id(), "" + %s)), "id"); } }"""
                  % (count % f'"{WORK}/{name}-" + d.text()'))
    if subprocess.run(["javac", "-cp", f"{api}:{library}", "-d", name, "Mine.java"]).returncode or subprocess.run(["jar", "cf", name + ".jar", "-C", name, "."]).returncode:
        broken("javac")
    df("init", name + "-store", "--pipeline", "Mine", "--jar", name + ".jar", "--jar", library, "--partitions", "2")
    for n in range(2):
        write(f"{name}-rules/en/{n}", [])
        df("submit", name + "-store", write("a.jsonl", [dict(id=n, text="rules")]))
        df("run", name + "-store", "--mode", "incremental")
    return sorted({row["text"] for row in rows(name + "-store", "out")})


if (seen := values("Control", 'new java.io.File(%s, "en").list().length')) != ["2"]:
    broken("control", seen)
found = {"a File": values("ByFile", "org.files.Folders.count(new java.io.File(%s))"), "a String": values("ByString", "org.files.Folders.count(%s)")}
verdict(any(len(it) > 1 for it in found.values()), f"values in one version, if the library is given {found}")
