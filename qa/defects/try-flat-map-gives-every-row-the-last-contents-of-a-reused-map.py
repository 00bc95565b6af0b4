#!/usr/bin/env python3
"""A function puts each word into one map, and passes that on. `flatMap` gives each word, and `tryFlatMap` the last for all."""
from common import *

jar = build("Words", """
  record Text(long id, String text) {}
  record Fields(long id, Map<String, String> byName) {}
  static void split(Text text, java.util.function.Consumer<Fields> out) {
    Map<String, String> fields = new HashMap<>();
    for (String word : text.text().split(" ")) { fields.put("word", word); out.accept(new Fields(text.id(), fields)); }
  }
  public void define(Pipeline p) {
    Rows<Text> texts = p.input(Input.of("texts", Text.class, "id"));
    Rows<Fields> all = p.parameters().flag("tried", false) ? texts.tryFlatMap(Fields.class, Words::split).results() : texts.flatMap(Fields.class, Words::split);
    p.output("words", all.map(Text.class, it -> new Text(it.id(), it.byName().get("word"))), "id");
  }""")
WANTED = ["a", "b", "c"]


def words(tried):
    df("init", tried, "--pipeline", "Words", "--jar", jar, "--param", f"tried={tried}")
    df("submit", tried, write("texts.jsonl", [dict(id=1, text="a b c")]))
    return None if attempt("run", tried).returncode else sorted(row["text"] for row in rows(tried, "words"))


if words("false") != WANTED:
    broken("the control")
got = words("true")
verdict(got not in (WANTED, None), f"tryFlatMap published {got}" if got else "the run stopped")
