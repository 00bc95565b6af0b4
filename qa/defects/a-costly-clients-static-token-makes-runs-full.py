#!/usr/bin/env python3
"""A costly map's client reads its service's token in a static initializer, from a file that is renewed between runs. No step uses that class or reads any file.
Every run after a renewal is a full one. In the control the token stays."""
from common import *
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=3 -XX:TieredStopAtLevel=1"


def reason(name, renews):
    job = build(name, """record Doc(long id, String text) {}
      static class Service { static final String TOKEN; static { try { TOKEN = java.nio.file.Files.readString(java.nio.file.Path.of("%s.token")); } catch (java.io.IOException e) { throw new IllegalStateException(e); } }
        static String ask(String text) { if (TOKEN.isEmpty()) throw new IllegalStateException("401"); return text + "!"; } }
      public void define(Pipeline p) {
        var ask = dev.deltaforge.api.costly.CostlyMap.of("ask", String.class, String.class, text -> { try { return Service.ask(text); } catch (Exception e) { throw new IllegalStateException(e); } }).version("1");
        var in = p.input(Input.of("in", Doc.class, "id"));
        p.output("asked", in.costlyMap(ask, Doc::text, Doc.class, (d, text) -> new Doc(d.id(), text)), "id");
      }""" % f"{WORK}/{name}", name + ".jar")
    store = name + "-store"
    df("init", store, "--pipeline", name, "--jar", job, "--partitions", "2")
    for n in range(2):
        if renews or n == 0:
            write(name + ".token", [f"secret {n}"])
        df("submit", store, write("a.jsonl", [dict(id=n, text=f"t{n}")]))
        said = df("run", store, "--mode", "incremental", "--json")
    return "" if "incremental run was asked" in said else said.split('"reason":')[1].split('","')[0]


if text := reason("Control", False):
    broken(text)
text = reason("Renewed", True)
verdict(text, f"the second run is not incremental: {text}" if text else "the second run is incremental")
