#!/usr/bin/env python3
"""The guide says: "You may complete a list that is in [a result]". A function makes a list of empty cells, fills each cell once, and passes on a row that points
to the list. Another counts word lengths in a byte[]. Both are taken for a refill, and the sound record is quarantined. The control starts with nulls and counts in an int[].
With BEFORE=PATH/TO/deltaforge of 416f7b0e it also shows what an upgrade does to published rows."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2"
jar = build("Cells", """
  record Text(long id, String text) {} record Line(long id, String text) {}
  record Cell(long id, int at, List<String> row) {} record Small(long id, int length, byte[] counts) {} record Wide(long id, int length, int[] counts) {}
  public void define(Pipeline p) {
    Rows<Text> texts = p.input(Input.of("texts", Text.class, "id"));
    String kind = p.parameters().string("kind");
    p.output("lines", switch (kind) {
      case "nulls", "blanks" -> texts.tryFlatMap(Cell.class, (t, out) -> {
        String[] words = t.text().split(" ");
        List<String> row = new ArrayList<>(Collections.nCopies(words.length, kind.equals("nulls") ? null : ""));
        for (int i = 0; i < words.length; i++) { row.set(i, words[i].trim()); out.accept(new Cell(t.id(), i, row)); }
      }).results().map(Line.class, it -> new Line(it.id(), it.at() + " of " + it.row()));
      case "bytes" -> texts.tryFlatMap(Small.class, (t, out) -> {
        byte[] counts = new byte[8];
        for (String word : t.text().split(" ")) { counts[word.length()]++; out.accept(new Small(t.id(), word.length(), counts)); }
      }).results().map(Line.class, it -> new Line(it.id(), "one of " + it.counts()[it.length()]));
      default -> texts.tryFlatMap(Wide.class, (t, out) -> {
        int[] counts = new int[8];
        for (String word : t.text().split(" ")) { counts[word.length()]++; out.accept(new Wide(t.id(), word.length(), counts)); }
      }).results().map(Line.class, it -> new Line(it.id(), "one of " + it.counts()[it.length()]));
    }, "id");
  }""")
write("a.jsonl", [dict(id=n, text="one") for n in range(3, 9)] + [dict(id=1, text="the cat"), dict(id=2, text="the dog")])


def of_first(store):
    return sorted(row["text"] for row in rows(store, "lines") if row["id"] == 1)


def published(kind):
    df("init", kind, "--pipeline", "Cells", "--jar", jar, "--param", f"kind={kind}", "--partitions", "1")
    df("submit", kind, "a.jsonl")
    done = attempt("run", kind, "--on-poison", "quarantine")
    return done.stderr[-300:] if done.returncode else of_first(kind)


CELLS, COUNTS = ["0 of [the, cat]", "1 of [the, cat]"], ["one of 2"] * 2
if published("nulls") != CELLS or published("ints") != COUNTS:
    broken("the control")
if os.environ.get("BEFORE"):
    for command in (["init", "up", "--pipeline", "Cells", "--jar", jar, "--param", "kind=blanks", "--partitions", "1"], ["submit", "up", "a.jsonl"], ["run", "up"]):
        subprocess.run([os.environ["BEFORE"], *command], check=True, capture_output=True)
    print("published before the upgrade:", of_first("up"))
    df("submit", "up", write("b.jsonl", [dict(id=2, deleted=True)]))
    for options in ([], ["--on-poison", "quarantine"]):
        done = attempt("run", "up", *options)
        print("after a delete of ANOTHER record, run", options, "exits", done.returncode, "and record 1 has", of_first("up"))
found = [f"{kind}: record 1 has {got}, not {wanted}" for kind, wanted in (("blanks", CELLS), ("bytes", COUNTS)) if (got := published(kind)) != wanted]
verdict(found, "; ".join(found) or "the completed lists were published")
