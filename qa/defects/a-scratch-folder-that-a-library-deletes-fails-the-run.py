#!/usr/bin/env python3
"""For each record a step makes scratch/ID/out/pages, writes and reads a file there, and has a library, such as Commons IO, delete scratch/ID. Nothing else touches these folders.
With some thousands of records the run fails, or the next one is full. In the control the step deletes each by name."""
from common import *
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
os.makedirs("org/files")
with open("org/files/Folders.java", "w") as out:
    out.write("""package org.files; import java.io.File;
      public class Folders { public static void delete(File place) { if (place.isDirectory()) for (File it : place.listFiles()) delete(it); place.delete(); } }""")
library = compile_jar("org/files/Folders.java", "files.jar")
api = [path for lib in ("lib", "dist/target/deltaforge/lib") for path in glob.glob(f"{os.path.dirname(SCRIPT)}/{lib}/core/deltaforge-api-*.jar")][0]


def harm(name, delete):
    with open("Mine.java", "w") as out:
        out.write("""import dev.deltaforge.api.*; import dev.deltaforge.api.input.*; import java.io.*; import java.nio.file.*;
          public class Mine implements Job { record Doc(long id, String text) {}
            static String convert(Doc d) { try {
              File top = new File("%s/scratch/" + d.id()), folder = new File(top, "out/pages"), file = new File(folder, "text");
              folder.mkdirs(); Files.writeString(file.toPath(), d.text());
              String text = Files.readString(file.toPath()); %s return text; } catch (IOException e) { throw new UncheckedIOException(e); } }
            public void define(Pipeline p) { p.output("out", p.input(Input.of("in", Doc.class, "id")).map(Doc.class, d -> new Doc(d.id(), convert(d))), "id"); } }""" % (WORK, delete))
    if subprocess.run(["javac", "-cp", f"{api}:{library}", "-d", name, "Mine.java"]).returncode or subprocess.run(["jar", "cf", name + ".jar", "-C", name, "."]).returncode:
        broken("javac")
    df("init", name + "-store", "--pipeline", "Mine", "--jar", name + ".jar", "--jar", library, "--partitions", "2")
    for ids in (range(3000), [5000]):
        df("submit", name + "-store", write("a.jsonl", [dict(id=n, text="t") for n in ids]))
        done = attempt("run", name + "-store", "--mode", "incremental", "--json")
        if done.returncode:
            return (done.stderr + done.stdout).strip()[-400:]
    return "" if "incremental run was asked" in done.stdout else "the second run is full: " + done.stdout.split('"reason":"')[1].split('","')[0]


if text := harm("Control", "file.delete(); folder.delete(); folder.getParentFile().delete(); top.delete();"):
    broken("control", text)
text = harm("Library", "org.files.Folders.delete(top);")
verdict(text, text or "both runs work, and the second is incremental")
