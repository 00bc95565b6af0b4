#!/usr/bin/env python3
"""A row between two maps holds `new TreeSet<>(…).descendingSet()`. The engine's copy of that set is a LinkedHashSet,
which does not fit the record's field. Under tryFlatMap the exception counts as the job's, and every result is lost.
Before two readers it stops the run and blames the record. In a field of type Set the copy fits, but has lost its
comparator, so one of two readers misses an element. The controls have `new TreeSet<>(a reversed comparator)`."""
from common import broken, build, verdict
from core_engine_lib import publish

build(
    "Bids",
    """
  record Lot(long id, List<String> bids) {}
  record Ranked(long id, NavigableSet<Long> highestFirst) {}
  record Bid(long id, long cents) {}
  record Problem(long id, String exception) {}
  record Tagged(long id, Set<String> tags) {}

  static Ranked rank(Lot lot, boolean asView) {
    TreeSet<Long> bids = asView ? new TreeSet<>() : new TreeSet<>(Comparator.reverseOrder());
    lot.bids().forEach(bid -> bids.add(Long.parseLong(bid)));
    return new Ranked(lot.id(), asView ? bids.descendingSet() : bids);
  }

  public void define(Pipeline p) {
    boolean asView = p.parameters().flag("view", false);
    Rows<Lot> lots = p.input(Input.of("lots", Lot.class, "id"));
    Rows<Ranked> ranked;
    if (p.parameters().flag("tried", false)) {
      Tried<Lot, Ranked> tried = lots.tryFlatMap(Ranked.class, (lot, out) -> out.accept(rank(lot, asView)));
      ranked = tried.results();
      p.output("other", tried.failures(Problem.class, (lot, e) -> new Problem(lot.id(), e)), "id");
    } else {
      ranked = lots.map(Ranked.class, lot -> rank(lot, asView));
      p.output("other", ranked.map(Bid.class, r -> new Bid(r.id(), r.highestFirst().last())), "id");
    }
    p.output("highest", ranked.map(Bid.class, r -> new Bid(r.id(), r.highestFirst().first())), "id");

    Rows<Tagged> tagged = lots.map(Tagged.class, lot -> {
      TreeSet<String> tags = new TreeSet<>(asView ? String.CASE_INSENSITIVE_ORDER : String.CASE_INSENSITIVE_ORDER.reversed());
      tags.add("red");
      return new Tagged(lot.id(), asView ? tags.descendingSet() : tags);
    });
    p.output("red", tagged.filter(t -> t.tags().contains("RED")), "id");
    p.output("tagged", tagged, "id");
  }""",  # noqa: E501
)
LOTS = [{"id": 1, "bids": ["5", "9", "7"]}, {"id": 2, "bids": ["3"]}]
HIGHEST = [{"id": 1, "cents": 9}, {"id": 2, "cents": 3}]
RED = [{"id": 1, "tags": ["red"]}, {"id": 2, "tags": ["red"]}]
RIGHT = {
    "true": {"highest": HIGHEST, "red": RED, "other": []},
    "false": {"highest": HIGHEST, "red": RED, "other": [{"id": 1, "cents": 5}, {"id": 2, "cents": 3}]},
}


def outcome(view, tried):
    return publish(
        f"store-{view}-{tried}",
        "Bids",
        LOTS,
        ["highest", "red", "other"],
        f"--param=view={view}",
        f"--param=tried={tried}",
    )


for tried, right in RIGHT.items():
    if (control := outcome("false", tried)) != right:
        broken("the control gave", control)
wrong = [
    f"{'under tryFlatMap' if tried == 'true' else 'with two readers'}: {str(got)[:400]}"
    for tried, right in RIGHT.items()
    if (got := outcome("true", tried)) != right
]
verdict(wrong, "; ".join(wrong) or "a row with a descending set reaches each step as it was made")
