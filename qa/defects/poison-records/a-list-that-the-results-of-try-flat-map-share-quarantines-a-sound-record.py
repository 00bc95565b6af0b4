#!/usr/bin/env python3
"""A function makes a row for each pair of a text's 2,500 words, and every row points to the one list of words. Nothing changes the list.
Under `tryFlatMap` the engine hashes the list for each row, and charges that to the record's time budget. The control is `flatMap`."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2"
jar = build("Pairs", """
  record Text(long id, String text) {} record Pair(long id, List<String> words, int first, int second) {} record Repeat(long id, String word) {}
  static void pairs(Text text, java.util.function.Consumer<Pair> out) {
    List<String> words = List.of(text.text().split(" "));
    for (int i = 0; i < words.size(); i++) for (int j = 0; j < i; j++) out.accept(new Pair(text.id(), words, j, i));
  }
  public void define(Pipeline p) {
    Rows<Text> texts = p.input(Input.of("texts", Text.class, "id"));
    Rows<Pair> pairs = p.parameters().flag("tried", false) ? texts.tryFlatMap(Pair.class, Pairs::pairs).results() : texts.flatMap(Pair.class, Pairs::pairs);
    p.output("repeats", pairs.filter(it -> it.words().get(it.first()).equals(it.words().get(it.second()))).map(Repeat.class, it -> new Repeat(it.id(), it.words().get(it.first()))), "id");
  }""")
BUDGET = os.environ.get("BUDGET", "2s")
WORDS = int(os.environ.get("WORDS", 2500))
write("texts.jsonl", [dict(id=1, text=" ".join(f"w{n % (WORDS - 1)}" for n in range(WORDS)))])


def repeats(tried):
    df("init", tried, "--pipeline", "Pairs", "--jar", jar, "--param", f"tried={tried}", "--partitions", "1")
    df("submit", tried, "texts.jsonl")
    done = attempt("run", tried, "--record-budget", BUDGET, "--on-poison", "quarantine", timeout=280)
    return done.stderr[-300:] if done.returncode else [row["word"] for row in rows(tried, "repeats")]


if repeats("false") != ["w0"]:
    broken("the control")
got = repeats("true")
verdict(got != ["w0"], f"one word is repeated, and the run gave {got}")
