#!/usr/bin/env python3
"""Python's `get` sends a string key without quotes. For an `Optional<String>`, the server then reads the word null as
absent. The command's user is told to quote that word, but the client does not. So `get` returns another key's rows."""
from common import broken, verdict
from clients_record_lib import Server, init, python_client

deltaforge = python_client()
init(
    "store",
    """record Search(long id, Optional<String> words) {}
  record Optionally(Optional<String> words, long id) {}
  record Plainly(String words, long id) {}
  public void define(Pipeline p) {
    Rows<Search> searches = p.input(Input.of("searches", Search.class, "id"));
    p.output("optional", searches.map(Optionally.class, s -> new Optionally(s.words(), s.id())), "words");
    p.output("plain", searches.filter(s -> s.words().isPresent()).map(Plainly.class, s -> new Plainly(s.words().get(), s.id())), "words"); }""",  # noqa: E501
)
client = deltaforge.Client(Server("store", "--every", "off").url)
KEYS = [None, "red shoes", '"red shoes"', "null", '"null"', " null", "", "12", "[1]", '"open']
client.submit({"id": id, "words": words} for id, words in enumerate(KEYS))
client.run()


def mistakes(table, keys):
    found = {key: [row.get("words") for row in client.get(table, key).rows] for key in keys}
    return {key: words for key, words in found.items() if words != [key]}


(control := mistakes("plain", KEYS[1:])) and broken("with a String as the key:", control)
wrong = mistakes("optional", KEYS)
verdict(wrong, f"with an Optional<String> as the key, `get` of these keys returns the rows of others: {wrong}")
