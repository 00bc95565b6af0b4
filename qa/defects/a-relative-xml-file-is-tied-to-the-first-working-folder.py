#!/usr/bin/env python3
"""A step parses rules.xml, by a relative name. Each run starts in a new folder with the same file, as in a scheduler's workspace, and the old one is deleted.
Every run is a full one. In the control the step gives the parser a stream."""
from common import *
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"


def reason(name, source):
    job = os.path.abspath(build(name, """record Doc(long id, String text) {}
      static String rule() { try { return javax.xml.parsers.DocumentBuilderFactory.newInstance().newDocumentBuilder().parse(%s).getDocumentElement().getTextContent(); }
        catch (Exception e) { throw new IllegalStateException(e); } }
      public void define(Pipeline p) { p.output("out", p.input(Input.of("in", Doc.class, "id")).map(Doc.class, d -> new Doc(d.id(), rule())), "id"); }""" % source, name + ".jar"))
    store = f"{WORK}/{name}-store"
    for n in range(3):
        with tempfile.TemporaryDirectory(dir=WORK) as folder:
            with open(folder + "/rules.xml", "w") as out:
                out.write("<rule>same</rule>")
            if n == 0:
                df("init", store, "--pipeline", name, "--jar", job, "--partitions", "2", cwd=folder)
            df("submit", store, write("a.jsonl", [dict(id=n, text="")]))
            said = df("run", store, "--mode", "incremental", "--json", cwd=folder)
    return "" if "incremental run was asked" in said else said.split('"reason":"')[1].split('","')[0]


if text := reason("Control", 'new java.io.FileInputStream("rules.xml")'):
    broken(text)
text = reason("ByFile", 'new java.io.File("rules.xml")')
verdict(text, f"the third run is a full one: {text}" if text else "the third run is incremental")
