#!/usr/bin/env python3
"""A function walks a record's links and passes on a row at each. One record has a cycle, so the walk overflows the stack.
With 150 small maps behind it, the chain is blamed, and the record is never quarantined. The control has 5 maps."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2"
jar = build("Walks", """
  record Doc(long id, List<Integer> next) {} record Visit(long id, long at) {}
  static void walk(Doc doc, int at, java.util.function.Consumer<Visit> out) { if (at >= 0) { out.accept(new Visit(doc.id(), at)); walk(doc, doc.next().get(at), out); } }
  public void define(Pipeline p) {
    Rows<Visit> visits = p.input(Input.of("docs", Doc.class, "id")).flatMap(Visit.class, (doc, out) -> walk(doc, 0, out));
    for (long i = p.parameters().integer("maps"); i > 0; i--) visits = visits.map(Visit.class, it -> new Visit(it.id(), it.at() + 1));
    p.output("visits", visits, "id");
  }""")
write("docs.jsonl", [dict(id=n, next=[1, 0 if n == 3 else -1]) for n in range(10)])


def problem(maps):
    df("init", maps, "--pipeline", "Walks", "--jar", jar, "--param", f"maps={maps}", "--partitions", "1")
    df("submit", maps, "docs.jsonl")
    done = attempt("run", maps, "--on-poison", "quarantine", timeout=120)
    return done.stderr.splitlines()[-1] if done.returncode else None if len(rows(maps, "visits")) == 18 else "other rows were published"


if problem("5"):
    broken("the control")
found = problem("150")
verdict(found, found or "the record was quarantined")
