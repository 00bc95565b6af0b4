#!/usr/bin/env python3
"""A step's stylesheet includes another, which the JDK opens. That one is edited, and the next run mixes rows. In the control the main one is edited."""
from common import *
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2"


def trial(name, load, *edits):
    job = build(name, """record Doc(long id, String text) {}
      static class Rules { static final String TEXT; static { try { var folder = new java.io.File("%s", "RULES".toLowerCase(Locale.ROOT)); %s } catch (Exception e) { throw new IllegalStateException(e); } } }
      public void define(Pipeline p) { p.output("out", p.input(Input.of("in", Doc.class, "id")).map(Doc.class, d -> new Doc(d.id(), Rules.TEXT)), "id"); }""" % (f"{WORK}/{name}", load), name + ".jar")
    df("init", name + "-store", "--pipeline", name, "--jar", job, "--partitions", "1")
    for n, files in enumerate(edits):
        for file, text in files.items():
            os.makedirs(os.path.dirname(f"{name}/rules/{file}"), exist_ok=True)
            with open(f"{name}/rules/{file}", "w") as out:
                out.write(text)
        df("submit", name + "-store", write("a.jsonl", [dict(id=n, text="")]))
        if attempt("run", name + "-store", "--mode", "incremental").returncode and not n:
            broken(name)
    return [row["text"] for row in rows(name + "-store", "out")]


SHEET = '<xsl:stylesheet version="1.0" xmlns:xsl="http://www.w3.org/1999/XSL/Transform">%s</xsl:stylesheet>'
SAYS = SHEET % '<xsl:output method="text"/><xsl:template match="/">%s</xsl:template>'
LOAD = """var out = new java.io.StringWriter(); javax.xml.transform.TransformerFactory.newInstance().newTransformer(new javax.xml.transform.stream.StreamSource(new java.io.File(folder, "m.xsl")))
  .transform(new javax.xml.transform.stream.StreamSource(new java.io.StringReader("<a/>")), new javax.xml.transform.stream.StreamResult(out)); TEXT = out.toString();"""
if (got := trial("Main", LOAD, {"m.xsl": SAYS % "old"}, {"m.xsl": SAYS % "new"})) != ["new", "new"]:
    broken("control:", got)
got = trial("Included", LOAD, {"m.xsl": SHEET % '<xsl:include href="i.xsl"/>', "i.xsl": SAYS % "old"}, {"i.xsl": SAYS % "new"})
verdict(len(set(got)) > 1, f"one version has the rows {got}")
