#!/usr/bin/env python3
"""A step applies main.xsl, by a relative name, which includes rules.xsl. Runs start in `current`, a link to the latest release's folder. A new release has other rules,
and the next version mixes rows. In the control the rules are edited in the first release's folder."""
from common import *
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
SHEET = '<xsl:stylesheet version="1.0" xmlns:xsl="http://www.w3.org/1999/XSL/Transform">%s</xsl:stylesheet>'
job = os.path.abspath(build("Mine", """record Doc(long id, String text) {}
  static String apply() { try { var out = new java.io.StringWriter();
    javax.xml.transform.TransformerFactory.newInstance().newTransformer(new javax.xml.transform.stream.StreamSource(new java.io.File("main.xsl")))
      .transform(new javax.xml.transform.stream.StreamSource(new java.io.StringReader("<a/>")), new javax.xml.transform.stream.StreamResult(out));
    return out.toString(); } catch (Exception e) { throw new IllegalStateException(e); } }
  public void define(Pipeline p) { p.output("out", p.input(Input.of("in", Doc.class, "id")).map(Doc.class, d -> new Doc(d.id(), apply())), "id"); }"""))


def values(name, releases):
    store = f"{WORK}/{name}/store"
    for n, release in enumerate(releases):
        os.makedirs(f"{name}/{release}", exist_ok=True)
        for file, body in (("main", '<xsl:include href="rules.xsl"/>'), ("rules", f'<xsl:output method="text"/><xsl:template match="/">v{n}</xsl:template>')):
            with open(f"{name}/{release}/{file}.xsl", "w") as out:
                out.write(SHEET % body)
        os.symlink(release, name + "/next")
        os.replace(name + "/next", name + "/current")
        if n == 0:
            df("init", store, "--pipeline", "Mine", "--jar", job, "--partitions", "2", cwd=name + "/current")
        df("submit", store, write("a.jsonl", [dict(id=n, text="")]))
        df("run", store, "--mode", "incremental", cwd=name + "/current")
    return sorted({row["text"] for row in rows(store, "out")})


if (seen := values("control", ["r1", "r1"])) != ["v1"]:
    broken("control", seen)
seen = values("released", ["r1", "r2"])
verdict(len(seen) > 1, f"values in one version: {seen}")
