#!/usr/bin/env python3
"""A map counts a book's words, and emits each word with those counts. Two steps read these rows. The counts are just
under the size at which the engine stops copying, so it copies and compares them for each of 200,000 rows. That time
is charged to the book, which is quarantined, and a version is published without it. The controls are release 0.2.0,
and a book with more distinct words, whose rows are made again instead. A budget of 8 s keeps the script short; 20 s
fail too."""
from common import SCRIPT, broken, build, verdict, write
from core_engine_lib import must, previous_release, run

build(
    "Books",
    """
  record Book(long id, String text) {}
  record Token(long book, String word, Map<String, Integer> counts) {}
  record Count(long book, long words) {}

  public void define(Pipeline p) {
    Rows<Token> tokens = p.input(Input.of("books", Book.class, "id")).flatMap(Token.class, (book, out) -> {
      Map<String, Integer> counts = new HashMap<>();
      String[] words = book.text().split(" ");
      for (String word : words) counts.merge(word, 1, Integer::sum);
      for (String word : words) out.accept(new Token(book.id(), word, counts));
    });
    p.output("words", tokens.groupBy(Long.class, Token::book).totals("words", Count.class), "book");
    p.output("rare", tokens.filter(t -> t.counts().get(t.word()) == 1).groupBy(Long.class, Token::book).totals("rare", Count.class), "book");
  }""",  # noqa: E501
)
WORDS = 200_000
RIGHT = {"words": [{"book": 1, "words": 2}, {"book": 2, "words": 2}, {"book": 3, "words": WORDS}]}


def outcome(store, distinct, release=SCRIPT):
    books = [
        {"id": 1, "text": "a b"},
        {"id": 2, "text": "c d"},
        {"id": 3, "text": " ".join(f"word{i % distinct}" for i in range(WORDS))},
    ]
    must("init", store, "--pipeline", "Books", "--jar", "job.jar", "--partitions", "4", release=release)
    must("submit", store, write(f"{store}.jsonl", books), release=release)
    return run(store, RIGHT, "--on-poison", "quarantine", "--record-budget", "8s", release=release)


for control in (outcome("many", 12_000), outcome("old", 8000, previous_release())):
    if control != RIGHT:
        broken("a control gave", control)
got = outcome("new", 8000)
verdict(got != RIGHT, f"the table is {got}. {' '.join(must('quarantined', 'new').split())}")
