#!/usr/bin/env python3
"""A costly map's model loads its labels in a static initializer, and they reach a step through a map that both share: one that define() has captured, or a static one that
the function fills. The file is edited, and the next version mixes rows. In the control the initializer fills a static map that the step names."""
from common import *
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"


def values(name, model, labels):
    job = build(name, """record Doc(long id, String text) {}
      static String read(String language) { try { return java.nio.file.Files.readString(java.nio.file.Path.of("%s", language + ".labels")).strip(); } catch (java.io.IOException e) { throw new IllegalStateException(e); } }
      static class Labels { static final Map<String, String> ALL = new java.util.concurrent.ConcurrentHashMap<>(); }
      static class Model { %s }
      public void define(Pipeline p) {
        var labels = Labels.ALL;
        var classify = dev.deltaforge.api.costly.CostlyMap.of("classify", String.class, String.class, text -> Model.ask(text)).version("1");
        p.output("out", p.input(Input.of("in", Doc.class, "id")).costlyMap(classify, Doc::text, Doc.class, (d, language) -> new Doc(d.id(), %s.get(language))), "id"); }""" % (WORK, model, labels), name + ".jar")
    df("init", name + "-store", "--pipeline", name, "--jar", job, "--partitions", "2")
    for n in range(2):
        write("en.labels", [n])
        df("submit", name + "-store", write("a.jsonl", [dict(id=n, text=f"t{n}")]))
        df("run", name + "-store", "--mode", "incremental")
    return sorted({row["text"] for row in rows(name + "-store", "out")})


REGISTERS = 'static { Labels.ALL.put("en", read("en")); } static String ask(String text) { return "en"; }'
COPIES = 'static final String TEXT = read("en"); static String ask(String text) { Labels.ALL.putIfAbsent("en", TEXT); return "en"; }'
if (seen := values("Control", REGISTERS, "Labels.ALL")) != ["1"]:
    broken("control", seen)
found = {"captured": values("Captured", REGISTERS, "labels"), "filled by the function": values("Copied", COPIES, "Labels.ALL")}
verdict(any(len(it) > 1 for it in found.values()), f"values in one version, if the map is {found}")
