#!/usr/bin/env python3
"""One record unpacks to an array of half the heap, and in another job all rows point to a static model of that size. A function under `tryMap` only reads it.
The engine copies the array, so the record is quarantined, and the other job cannot run. The control is `map`."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2"
jar = build("Sizes", """
  record Image(long id, int size) {} record Pixels(long id, byte[] all) {} record Size(long id, int size) {}
  static class Model { static final byte[] BYTES = new byte[250 << 20]; }
  public void define(Pipeline p) {
    boolean shared = p.parameters().flag("shared", false);
    Rows<Pixels> pixels = p.input(Input.of("images", Image.class, "id")).map(Pixels.class, it -> new Pixels(it.id(), shared ? Model.BYTES : new byte[it.size()]));
    java.util.function.Function<Pixels, Size> size = it -> new Size(it.id(), it.all().length);
    p.output("sizes", p.parameters().flag("tried", false) ? pixels.tryMap(Size.class, size).results() : pixels.map(Size.class, size), "id");
  }""")
write("images.jsonl", [dict(id=n, size=250 << 20 if n == 3 else 100) for n in range(10)])


def count(tried, shared):
    store = f"store-{tried}-{shared}"
    df("init", store, "--pipeline", "Sizes", "--jar", jar, "--param", f"tried={tried}", "--param", f"shared={shared}", "--partitions", "1")
    df("submit", store, "images.jsonl")
    return 0 if attempt("run", store, "--on-poison", "quarantine", timeout=120).returncode else len(rows(store, "sizes"))


if (count("false", "false"), count("false", "true")) != (10, 10):
    broken("the control")
own, shared = count("true", "false"), count("true", "true")
verdict((own, shared) != (10, 10), f"of 10 rows, {own} were published with one large record, and {shared} with a static model")
