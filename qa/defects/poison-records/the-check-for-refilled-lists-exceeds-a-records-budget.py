#!/usr/bin/env python3
"""A function makes a row for each pair of a text's 7,000 words. Every row points to one parsed text with six columns, and NOTHING changes them.
A check for refills sampled each column twice for each row, and that was charged to the record's budget, which is the default. The control has List.copyOf, which it skipped.
Mutable lists that so many results share may be refused, if the run names the way out and quarantines nothing."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx2g -XX:ActiveProcessorCount=2"
jar = build("Pairs", """
  record Text(long id, String text) {} record Repeat(long id, String word) {}
  record Parsed(List<String> words, List<String> lower, List<String> upper, List<String> stems, List<Integer> lengths, List<Integer> hashes) {}
  record Pair(long id, Parsed text, int first, int second) {}
  static <T> List<T> column(String[] words, java.util.function.Function<String, T> of, boolean plain) {
    List<T> all = Arrays.stream(words).map(of).collect(java.util.stream.Collectors.toList());
    return plain ? all : List.copyOf(all);
  }
  static void pairs(Text text, java.util.function.Consumer<Pair> out, boolean plain) {
    String[] w = text.text().split(" ");
    Parsed parsed = new Parsed(column(w, s -> s, plain), column(w, s -> s.toLowerCase(Locale.ROOT), plain), column(w, s -> s.toUpperCase(Locale.ROOT), plain),
      column(w, s -> s.substring(1), plain), column(w, String::length, plain), column(w, String::hashCode, plain));
    for (int i = 0; i < w.length; i++) for (int j = 0; j < i; j++) out.accept(new Pair(text.id(), parsed, j, i));
  }
  public void define(Pipeline p) {
    boolean plain = p.parameters().flag("plain", false);
    Rows<Pair> pairs = p.input(Input.of("texts", Text.class, "id")).tryFlatMap(Pair.class, (text, out) -> pairs(text, out, plain)).results();
    p.output("repeats", pairs.filter(it -> it.text().words().get(it.first()).equals(it.text().words().get(it.second())))
      .map(Repeat.class, it -> new Repeat(it.id(), it.text().words().get(it.first()))), "id");
  }""")
WORDS = int(os.environ.get("WORDS", 7000))
write("texts.jsonl", [dict(id=1, text=" ".join(f"w{n % (WORDS - 1)}" for n in range(WORDS))), dict(id=2, text="a"), dict(id=3, text="b")])


def repeats(plain):
    df("init", plain, "--pipeline", "Pairs", "--jar", jar, "--param", f"plain={plain}", "--partitions", "1")
    df("submit", plain, "texts.jsonl")
    done = attempt("run", plain, "--record-budget", os.environ.get("BUDGET", "20s"), "--on-poison", "quarantine", timeout=280)
    if plain == "true" and done.returncode and "List.copyOf" in done.stderr:
        held = df("quarantined", plain).strip()
        verdict(" has 0 records" not in held, f"the job was refused. {held}")
    return [row["word"] for row in rows(plain, "repeats")], done.stderr[-170:].strip()


if repeats("false")[0] != ["w0"]:
    broken("the control")
got, said = repeats("true")
verdict(got != ["w0"], f"one word is repeated, and the run gave {got}" + ("" if got else f": {said}"))
