#!/usr/bin/env python3
"""A costly map's function reads a file and hands it to a step: through 60 methods, an interface with 20 classes, a method that stores in 70 places, a stored lambda, or reflection.
The file is edited, and the next version mixes rows. In the control it calls a plain setter."""
from common import *
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
times = lambda count, text: "\n".join(text.replace("#", str(n)).replace("NEXT", str(n + 1)) for n in range(count))
WAYS = {
    "Deep": "static void set(String it) { set0(it); }" + times(60, "static void set#(String it) { setNEXT(it); }") + "static void set60(String it) { labels = it; }",
    "Wide": "interface Sink { void take(String it); } static void set(String it) { SINKS.get(0).take(it); } static final List<Sink> SINKS = List.of("
            + times(20, "new Sink() { public void take(String it) { labels = it; } },")[:-1] + ");",
    "Large": times(70, "static int count#;") + "static void set(String it) { labels = it;" + times(70, "count# = it.length();") + "}",
    "Lambda": "static final java.util.function.Consumer<String> SINK = it -> labels = it; static void set(String it) { SINK.accept(it); }",
    "Reflection": 'static void set(String it) throws Exception { Reflection.class.getDeclaredField("labels").set(null, it); }'}


def values(name, setter):
    job = build(name, """record Doc(long id, String text) {}
      static volatile String labels; %s
      static String ask(String text) {
        try { set(java.nio.file.Files.readString(java.nio.file.Path.of("%s", "en.labels")).strip()); } catch (Exception e) { throw new IllegalStateException(e); }
        return "en"; }
      public void define(Pipeline p) {
        var classify = dev.deltaforge.api.costly.CostlyMap.of("classify", String.class, String.class, text -> ask(text)).version("1");
        p.output("out", p.input(Input.of("in", Doc.class, "id")).costlyMap(classify, Doc::text, Doc.class, (d, language) -> new Doc(d.id(), language + labels)), "id"); }"""
                % (setter, WORK), name + ".jar")
    df("init", name + "-store", "--pipeline", name, "--jar", job, "--partitions", "2")
    for n in range(2):
        write("en.labels", [n])
        df("submit", name + "-store", write("a.jsonl", [dict(id=n, text=f"t{n}")]))
        df("run", name + "-store", "--mode", "incremental")
    return sorted({row["text"] for row in rows(name + "-store", "out")})


if (seen := values("Control", "static void set(String it) { labels = it; }")) != ["en1"]:
    broken("control", seen)
mixed = [name for name, setter in WAYS.items() if values(name, setter) != ["en1"]]
verdict(mixed, f"these mix rows: {mixed}")
