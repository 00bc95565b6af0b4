#!/usr/bin/env python3
"""A costly map reads one file for each value, such as an image, in CompletableFuture.supplyAsync. A file whose answer is saved is deleted, and the next run is a full one.
In the control the function reads in its own thread."""
from common import *
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=4"


def is_incremental(name, call):
    os.makedirs(name + "-images")
    job = build(name, """record Doc(long id, String text) {}
      static String read(String id) { try { return java.nio.file.Files.readString(java.nio.file.Path.of("%s", id)); } catch (java.io.IOException e) { throw new IllegalStateException(e); } }
      public void define(Pipeline p) {
        var caption = dev.deltaforge.api.costly.CostlyMap.of("caption", String.class, String.class, id -> %s).version("1");
        p.output("out", p.input(Input.of("in", Doc.class, "id")).costlyMap(caption, Doc::text, Doc.class, (d, text) -> new Doc(d.id(), text)), "id"); }""" % (f"{WORK}/{name}-images", call), name + ".jar")
    df("init", name + "-store", "--pipeline", name, "--jar", job, "--partitions", "2")
    for n in range(2):
        image = write(f"{name}-images/{n}", ["pixels"])
        df("submit", name + "-store", write("a.jsonl", [dict(id=n, text=str(n))]))
        said = df("run", name + "-store", "--mode", "incremental", "--json")
        os.remove(image)
    return "incremental run was asked" in said


if not is_incremental("Control", "read(id)"):
    broken("control")
held = is_incremental("Async", "java.util.concurrent.CompletableFuture.supplyAsync(() -> read(id)).join()")
verdict(not held, "the second run is " + ("incremental" if held else "a full one, for a file that only the costly map has read"))
