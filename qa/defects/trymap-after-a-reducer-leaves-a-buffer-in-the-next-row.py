#!/usr/bin/env python3
"""A function under tryMap, behind a reducer, clears its static buffer only when it succeeds. One row throws half-way, and its text is published in the next.
The control resets the buffer before use."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2"
job = build("Clean", """record Doc(long id, String text) {}
  static final StringBuilder BUFFER = new StringBuilder();
  static synchronized String clean(String text, boolean resets) {
    if (resets) BUFFER.setLength(0);
    for (char c : text.toCharArray()) { if (c == '!') throw new IllegalArgumentException("bad character"); BUFFER.append(Character.toLowerCase(c)); }
    String result = BUFFER.toString();
    BUFFER.setLength(0);
    return result;
  }
  public void define(Pipeline p) {
    boolean resets = p.parameters().integer("resets") > 0;
    p.output("clean", p.input(Input.of("docs", Doc.class, "id")).distinct().tryMap(Doc.class, d -> new Doc(d.id(), clean(d.text(), resets))).results(), "id");
  }""")


def texts(resets):
    store = f"store{resets}"
    df("init", store, "--pipeline", "Clean", "--jar", job, "--partitions", "1", "--param", f"resets={resets}")
    df("submit", store, write("a.jsonl", [dict(id=n, text="Secret!" if n == 5 else "Fine") for n in range(10)]))
    return set() if attempt("run", store).returncode else {row["text"] for row in rows(store, "clean")}


if texts(1) != {"fine"}:
    broken("the control")
got = texts(0)
verdict(bool(got - {"fine"}), f"the table has {sorted(got) or 'no version'}")
