#!/usr/bin/env python3
"""define compiles a stylesheet with a resolver of its own. A step casts transformer.getURIResolver() to that class, and every run fails. The control does not cast."""
from common import *
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"


def trial(name, members, step, ask=None, define="", records=1, libraries=(), between=lambda n: write("en.txt", [n])):
    """Runs three times. Returns the modes and reasons of the last two runs, and the values."""
    costly = ask and '.costlyMap(dev.deltaforge.api.costly.CostlyMap.of("c", String.class, String.class, t -> sure(() -> %s)).version("1"), Doc::text, Doc.class, (d, a) -> d)' % ask
    job = build(name, """record Doc(long id, String text) {}
      static <T> T sure(java.util.concurrent.Callable<T> it) { try { return it.call(); } catch (Exception e) { throw new IllegalStateException(e); } }
      %s
      public void define(Pipeline p) { %s
        p.output("out", p.input(Input.of("in", Doc.class, "id"))%s
          .map(Doc.class, d -> new Doc(d.id(), sure(() -> "" + %s))), "id"); }""" % (members, define, costly or "", step), name + ".jar")
    between(0)
    df("init", name + "-store", "--pipeline", name, *[word for jar in (job, *libraries) for word in ("--jar", jar)], "--partitions", "2")
    modes = []
    for n in range(3):
        between(n)
        df("submit", name + "-store", write("a.jsonl", [dict(id=k, text=f"t{k}") for k in range(n * records, (n + 1) * records)]))
        said = df("run", name + "-store", "--mode", "incremental")
        modes.append(next(line.split(None, 1)[1] for line in said.splitlines() if line.split()[:1] == ["mode"]))
    return modes[1:], sorted({row["text"] for row in rows(name + "-store", "out")})


def rebuilds(seen):
    return any(not mode.startswith("incremental: an incremental") for mode in seen[0])


OWN = 'static class Own implements javax.xml.transform.URIResolver { String site = "a"; public javax.xml.transform.Source resolve(String href, String base) { return null; } }'
DEFINE = """var factory = javax.xml.transform.TransformerFactory.newInstance(); factory.setURIResolver(new Own());
  var sheet = sure(() -> factory.newTemplates(new javax.xml.transform.stream.StreamSource(new java.io.StringReader("<a xmlns:xsl='http://www.w3.org/1999/XSL/Transform' xsl:version='1.0'/>"))));"""
if (seen := trial("Control", OWN, "(sheet.newTransformer().getURIResolver() != null)", None, DEFINE))[1] != ["true"]:
    broken("control", seen)
seen = trial("Case", OWN + "static String site(Object it) { try { return ((Own) it).site; } catch (ClassCastException e) { return e.toString(); } }",
             "site(sheet.newTransformer().getURIResolver())", None, DEFINE)[1]
verdict(seen != ["a"], seen)
