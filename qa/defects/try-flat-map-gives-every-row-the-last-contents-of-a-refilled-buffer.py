#!/usr/bin/env python3
"""A function slides one list over a text's words, and passes it on at each place. `flatMap` gives the right pairs, and `tryFlatMap` the last contents for all."""
from common import *

jar = build("Pairs", """
  record Text(long id, String text) {}
  record Window(long id, List<String> words) {}
  record Phrase(long id, String phrase) {}
  static void slide(Text text, java.util.function.Consumer<Window> out) {
    List<String> window = new ArrayList<>();
    for (String word : text.text().split(" ")) {
      if (window.size() == 2) window.remove(0);
      window.add(word);
      if (window.size() == 2) out.accept(new Window(text.id(), window));
    }
  }
  public void define(Pipeline p) {
    Rows<Text> texts = p.input(Input.of("texts", Text.class, "id"));
    Rows<Window> windows = p.parameters().flag("tried", false) ? texts.tryFlatMap(Window.class, Pairs::slide).results() : texts.flatMap(Window.class, Pairs::slide);
    p.output("phrases", windows.map(Phrase.class, w -> new Phrase(w.id(), String.join(" ", w.words()))), "id");
  }""")
WANTED = ["a b", "b c", "c d"]


def phrases(tried):
    df("init", tried, "--pipeline", "Pairs", "--jar", jar, "--param", f"tried={tried}")
    df("submit", tried, write("texts.jsonl", [dict(id=1, text="a b c d")]), "--id", "first")
    return None if attempt("run", tried).returncode else sorted(row["phrase"] for row in rows(tried, "phrases"))


if phrases("false") not in (WANTED, None):
    broken("flatMap gives other rows")
got = phrases("true")
verdict(got not in (WANTED, None), f"tryFlatMap published {got}" if got else "the run stopped")
