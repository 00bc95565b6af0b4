#!/usr/bin/env python3
"""A record's constructor copies a HashMap of words, and drops the rare ones. The engine runs that constructor again
to copy the row, and accepts a map that iterates in another order. So the same pure function gives two readers of one
row different results. The control's constructor keeps a LinkedHashMap."""
from common import broken, build, verdict
from core_engine_lib import publish

build(
    "Topics",
    """
  record Page(long id, String text) {}
  record Topic(long id, String word) {}
  record Counts(long id, boolean linked, Map<String, Integer> byWord) {
    Counts {
      byWord = linked ? new LinkedHashMap<>(byWord) : new HashMap<>(byWord);
      byWord.values().removeIf(count -> count < 2);
    }

    Topic topic() {
      return new Topic(id, Collections.max(byWord.entrySet(), Map.Entry.comparingByValue()).getKey());
    }
  }

  public void define(Pipeline p) {
    boolean linked = p.parameters().flag("linked", false);
    Rows<Counts> counts = p.input(Input.of("pages", Page.class, "id")).map(Counts.class, page -> {
      Map<String, Integer> byWord = new HashMap<>();
      for (String word : page.text().split(" ")) byWord.merge(word, 1, Integer::sum);
      return new Counts(page.id(), linked, byWord);
    });
    p.output("one", counts.map(Topic.class, Counts::topic), "id");
    p.output("two", counts.map(Topic.class, Counts::topic), "id");
  }""",
)
PAGES = [
    {"id": i, "text": " ".join([f"rare{n}" for n in range(100)] + [f"w{i * n % 97}" for n in (3, 5, 7)] * 2)}
    for i in range(50)
]


def differences(linked):
    got = publish(linked, "Topics", PAGES, ["one", "two"], f"--param=linked={linked}")
    return [got] if isinstance(got, str) else [pair for pair in zip(got["one"], got["two"]) if pair[0] != pair[1]]


if control := differences("true"):
    broken("the control gave", control)
found = differences("false")
verdict(
    found, f"two tables of the same function on the same rows differ in {len(found)} of {len(PAGES)} rows {found[:1]}"
)
