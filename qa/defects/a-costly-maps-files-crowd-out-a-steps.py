#!/usr/bin/env python3
"""A costly map reads one file for each of 2,100 values. A later step looks for an override file by a computed name, in vain. The file is then added, and the next version mixes rows.
In the control the costly map reads 100 files."""
from common import *
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=3 -XX:TieredStopAtLevel=1"


def values(name, count):
    for n in range(count + 1):
        write(f"{name}-images/{n}", ["pixels"])
    job = build(name, """record Doc(long id, String image, String text) {}
      static String read(String file) { try { return java.nio.file.Files.readString(java.nio.file.Path.of(file)).strip(); } catch (java.io.IOException e) { throw new IllegalStateException(e); } }
      static String label(String language) { String file = "%s-" + language + ".txt"; return new java.io.File(file).exists() ? read(file) : "default"; }
      public void define(Pipeline p) {
        var caption = dev.deltaforge.api.costly.CostlyMap.of("caption", String.class, String.class, id -> read("%s-images/" + id)).version("1");
        p.output("out", p.input(Input.of("in", Doc.class, "id")).costlyMap(caption, Doc::image, Doc.class, (d, text) -> new Doc(d.id(), text, d.text()))
          .map(Doc.class, d -> new Doc(d.id(), d.image(), label(d.text()))), "id"); }""" % (f"{WORK}/{name}", f"{WORK}/{name}"), name + ".jar")
    store = name + "-store"
    df("init", store, "--pipeline", name, "--jar", job, "--partitions", "2")
    df("submit", store, write("a.jsonl", [dict(id=n, image=str(n), text="en") for n in range(count)]))
    df("run", store)
    write(name + "-en.txt", [1])
    df("submit", store, write("a.jsonl", [dict(id=count, image=str(count), text="en")]))
    attempt("run", store, "--mode", "incremental")
    return sorted({row["text"] for n in (0, count) for row in map(json.loads, attempt("get", store, "out", str(n)).stdout.splitlines())})


if (seen := values("Control", 100)) != ["1"]:
    broken("control", seen)
seen = values("Many", 2100)
verdict(len(seen) > 1, f"one version holds the values {seen}")
