#!/usr/bin/env python3
"""For many keys of one field, a GET by the key finds no document in OpenSearch.

Promise: "A document's id is its key, or a JSON array for a key of several fields" (docs/guides/sinks.md).

Trigger: a table whose key is one date, or one optional text. Its ids are ["2027-01-31"] and ["Oslo"], with
brackets and quotes. The control is a key of one required text.

Cause: BulkWriter.idOf uses the plain value only for a required String, enum, long, int or UUID. About 40 s.
"""

from common import broken, build, verdict
from sinks_lib import OpenSearch, ask, new_store, publish, sync

search = OpenSearch()
build(
    "Keys",
    """record Sale(String shop, java.time.LocalDate day, Optional<String> city) {}
  record Daily(java.time.LocalDate day) {} record City(Optional<String> city) {}
  public void define(Pipeline p) {
    Rows<Sale> sales = p.input(Input.of("sales", Sale.class, "shop"));
    p.output("shops", sales, "shop");
    p.output("days", sales.map(Daily.class, it -> new Daily(it.day())), "day");
    p.output("cities", sales.map(City.class, it -> new City(it.city())), "city");
  }""",
)
new_store("store", "Keys", search.url)
publish("store", [{"shop": "a", "day": "2027-01-31", "city": "Oslo"}])
(stop := sync("store")) and broken(stop)
ask(9200, "GET", "/shops/_doc/a")[0] == 200 or broken("the control's document is missing")
missed = {
    table: list(search.search(table))
    for table, key in (("days", "2027-01-31"), ("cities", "Oslo"))
    if ask(9200, "GET", f"/{table}/_doc/{key}")[0] != 200
}
verdict(missed, f"a GET by the key finds nothing, since the ids are {missed}" if missed else "each id is its key")
