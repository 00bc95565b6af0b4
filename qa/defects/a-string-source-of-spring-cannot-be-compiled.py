#!/usr/bin/env python3
"""org.springframework.xml.transform.StringSource (spring-xml 4.0.11) is a StreamSource whose setInputStream and setReader throw. The job has a class like it, and `init` fails with "setInputStream is not supported".
The control uses a plain StreamSource."""
from common import *
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"


def trial(name, members, step, ask=None, define=""):
    """Runs twice, with an edit of the file in between. Returns the second run's mode and reason, and the values."""
    costly = ask and '.costlyMap(dev.deltaforge.api.costly.CostlyMap.of("c", String.class, String.class, t -> sure(() -> %s)).version("1"), Doc::text, Doc.class, (d, a) -> d)' % ask
    job = build(name, """record Doc(long id, String text) {}
      static <T> T sure(java.util.concurrent.Callable<T> it) { try { return it.call(); } catch (Exception e) { throw new IllegalStateException(e); } }
      static java.nio.file.Path file(String name) { return java.nio.file.Path.of("%s", name + ".txt"); }
      static String read(String name) { return sure(() -> java.nio.file.Files.readString(file(name)).strip()); }
      static String cat() { return sure(() -> new String(new ProcessBuilder("cat", file("en").toString()).start().getInputStream().readAllBytes()).strip()); }
      %s
      public void define(Pipeline p) { %s
        p.output("out", p.input(Input.of("in", Doc.class, "id"))%s
          .map(Doc.class, d -> new Doc(d.id(), sure(() -> "" + %s))), "id"); }""" % (WORK, members, define, costly or "", step), name + ".jar")
    write("en.txt", [0])
    if (done := attempt("init", name + "-store", "--pipeline", name, "--jar", job, "--partitions", "2")).returncode:
        return done.stderr.strip(), []
    for n in range(2):
        write("en.txt", [n])
        df("submit", name + "-store", write("a.jsonl", [dict(id=n, text=f"t{n}")]))
        said = df("run", name + "-store", "--mode", "incremental")
    return next(line.split(None, 1)[1] for line in said.splitlines() if line.split()[:1] == ["mode"]), sorted({row["text"] for row in rows(name + "-store", "out")})


MEMBERS = """static String sheet(String text) { return "<a xmlns:xsl='http://www.w3.org/1999/XSL/Transform' xsl:version='1.0'>" + text + "</a>"; }
  static javax.xml.transform.Source plain(String text) { return new javax.xml.transform.stream.StreamSource(new java.io.StringReader(text)); }
  static String apply(javax.xml.transform.Templates sheet) throws Exception { var out = new java.io.StringWriter();
    sheet.newTransformer().transform(plain("<a/>"), new javax.xml.transform.stream.StreamResult(out)); return out.toString().replaceAll("<.*?>", ""); }"""
DEFINE = "var sheet = sure(() -> javax.xml.transform.TransformerFactory.newInstance().newTemplates(%s));"
SOURCE = """static class StringSource extends javax.xml.transform.stream.StreamSource { final String text; StringSource(String text) { this.text = text; }
  public java.io.Reader getReader() { return new java.io.StringReader(text); }
  public void setInputStream(java.io.InputStream in) { throw new UnsupportedOperationException("setInputStream is not supported"); }
  public void setReader(java.io.Reader in) { throw new UnsupportedOperationException("setReader is not supported"); } }"""
if (seen := trial("Control", MEMBERS, "apply(sheet)", define=DEFINE % 'plain(sheet("x"))'))[1] != ["x"]:
    broken("control", seen)
seen = trial("Case", MEMBERS + SOURCE, "apply(sheet)", define=DEFINE % 'new StringSource(sheet("x"))')
verdict(seen[1] != ["x"], seen)
