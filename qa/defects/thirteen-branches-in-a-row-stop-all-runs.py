#!/usr/bin/env python3
"""A job applies thirteen rules, each as `matching.map(…).union(others)`, to rows of an immutable class of its own.
The engine cannot copy such a row, makes it again for every path through the rules, and refuses over 4,096 paths.
Release 0.2.0 runs this job, and after the upgrade every run fails. The control has eight rules."""
from common import broken, build, verdict
from core_engine_lib import previous_release, publish, run

build(
    "Rules",
    """
  record Line(long id, String text) {}

  static final class Doc {
    final long id;
    final String text;

    Doc(long id, String text) { this.id = id; this.text = text; }
  }

  public void define(Pipeline p) {
    Rows<Doc> docs = p.input(Input.of("lines", Line.class, "id")).map(Doc.class, line -> new Doc(line.id(), line.text()));
    for (int i = 0; i < p.parameters().integer("rules", 13); i++) {
      String word = "r" + i + ".";
      docs = docs.filter(d -> d.text.contains(word)).map(Doc.class, d -> new Doc(d.id, d.text + "!"))
          .union(docs.filter(d -> !d.text.contains(word)));
    }
    p.output("marked", docs.map(Line.class, d -> new Line(d.id, d.text)), "id");
  }""",  # noqa: E501
)
LINES = [{"id": i, "text": f"r{i % 20}."} for i in range(200)]


def is_right(got, rules):
    right = {line["id"]: line["text"] + "!" * (line["id"] % 20 < rules) for line in LINES}
    return (
        not isinstance(got, str)
        and len(got["marked"]) == len(LINES)
        and {row["id"]: row["text"] for row in got["marked"]} == right
    )


if not is_right(control := publish("eight", "Rules", LINES, ["marked"], "--param=rules=8"), 8):
    broken("eight rules gave", control)
if not is_right(control := publish("thirteen", "Rules", LINES, ["marked"], release=previous_release()), 13):
    broken("release 0.2.0 gave", control)
got = run("thirteen", ["marked"])
verdict(not is_right(got, 13), f"0.2.0 ran thirteen rules, and the first run after the upgrade gave: {str(got)[:300]}")
