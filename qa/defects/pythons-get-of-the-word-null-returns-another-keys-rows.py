#!/usr/bin/env python3
"""Python's `get` sends None and the text "null" alike. In an optional key, the text then finds the rows that have no
key. The control looks up None, and an ordinary word."""
from common import broken, verdict
from reading_and_clients_lib import Server, init, python_client

init(
    "store",
    """record Item(long id, Optional<String> tag) {} record Tagged(Optional<String> tag, long id) {}
  public void define(Pipeline p) { p.output("by_tag", p.input(Input.of("items", Item.class, "id"))
    .map(Tagged.class, it -> new Tagged(it.tag(), it.id())), "tag", "id"); }""",
    "Tags",
)
client = python_client().Client(Server("store", "--every", "off").started().url)
TAGS = [None, "java", "null", '"null"']
client.submit(dict(id=id, tag=tag) for id, tag in enumerate(TAGS))
client.run()
found = {tag: [row["tag"] for row in client.get("by_tag", tag).rows] for tag in TAGS}
if any(found[tag] != [tag] for tag in TAGS[:2]):
    broken("the control", found)
verdict(any(found[tag] != [tag] for tag in TAGS), f"each key, and the keys of the rows that came for it: {found}")
