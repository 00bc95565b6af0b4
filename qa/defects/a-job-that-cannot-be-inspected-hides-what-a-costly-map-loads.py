#!/usr/bin/env python3
"""define() keeps a port, so the job cannot be inspected. A method loads labels into a static field on first use. A costly map's function calls it first, and a step uses them.
The file is edited, and the next version mixes rows. In the control define() keeps no port."""
from common import *
import socket
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
with socket.socket() as probe:
    probe.bind(("", 0))
    port = probe.getsockname()[1]


def values(name, keeps):
    job = build(name, """record Doc(long id, String text) {} static java.net.ServerSocket metrics; static String text;
      static synchronized String labels(String language) {
        try { if (text == null) text = java.nio.file.Files.readString(java.nio.file.Path.of("%s", language + ".labels")).strip(); } catch (java.io.IOException e) { throw new IllegalStateException(e); }
        return text; }
      public void define(Pipeline p) {
        try { if (%s) metrics = new java.net.ServerSocket(%d); } catch (java.io.IOException e) { throw new IllegalStateException(e); }
        var classify = dev.deltaforge.api.costly.CostlyMap.of("classify", String.class, String.class, it -> labels("en").isEmpty() ? "" : "en").version("1");
        p.output("out", p.input(Input.of("in", Doc.class, "id")).costlyMap(classify, Doc::text, Doc.class, (d, language) -> new Doc(d.id(), labels(language))), "id"); }""" % (WORK, keeps, port), name + ".jar")
    attempt("init", name + "-store", "--pipeline", name, "--jar", job, "--partitions", "2")
    for n in range(2):
        write("en.labels", [n])
        df("submit", name + "-store", write("a.jsonl", [dict(id=n, text=f"t{n}")]))
        df("run", name + "-store", "--mode", "incremental")
    return sorted({row["text"] for row in rows(name + "-store", "out")})


if (seen := values("Control", "false")) != ["1"]:
    broken("control", seen)
seen = values("Port", "true")
verdict(len(seen) > 1, f"values in one version: {seen}")
