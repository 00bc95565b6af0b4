#!/usr/bin/env python3
"""A function under tryMap raises a static depth, and lowers it only when it succeeds. One row throws, and the later ones are published too deep.
The control lowers it before it throws."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2"
job = build("Nest", """record Doc(long id, long depth) {}
  static long depth;
  static synchronized long nest(Doc d, boolean tidies) {
    depth++;
    if (d.id() == 5) { if (tidies) depth--; throw new IllegalArgumentException("bad"); }
    return depth--;
  }
  public void define(Pipeline p) {
    boolean tidies = p.parameters().integer("tidies") > 0;
    p.output("depths", p.input(Input.of("docs", Doc.class, "id")).tryMap(Doc.class, d -> new Doc(d.id(), nest(d, tidies))).results(), "id");
  }""")


def depths(tidies):
    store = f"store{tidies}"
    df("init", store, "--pipeline", "Nest", "--jar", job, "--partitions", "1", "--param", f"tidies={tidies}")
    df("submit", store, write("a.jsonl", [dict(id=n, depth=0) for n in range(10)]))
    return set() if attempt("run", store).returncode else {row["depth"] for row in rows(store, "depths")}


if depths(1) != {1}:
    broken("the control")
got = depths(0)
verdict(bool(got - {1}), f"the table has the depths {sorted(got) or 'of no version'}")
