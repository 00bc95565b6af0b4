#!/usr/bin/env python3
"""docs/reference/types.md: an invertible reducer over a Map "must remove the entries that reach zero, or a run that retracts a row fails". But the check forgives a
difference whose result is equal for two sums that no group has (zero, and the one retracted row's leftover), and never sees the group's real sum. So
"does this shop sell more than one item?" stays true after the second item is deleted. The control removes its zeros."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=2"
JOB = """record Sale(long id, String shop, String item) {} record Counts(Map<String, Long> of) {} record Shop(String shop, boolean mixed) {}
  static class Mixed implements Reducer.Invertible<Sale, Counts, Boolean> {
    public dev.deltaforge.api.codec.Codec<Counts> values() { return dev.deltaforge.api.codec.Codec.of(Counts.class); }
    public dev.deltaforge.api.codec.Codec<Boolean> results() { return dev.deltaforge.api.codec.Codec.of(Boolean.class); }
    public Counts valueOf(Sale s) { return new Counts(Map.of(s.item(), 1L)); }
    public Counts zero() { return new Counts(Map.of()); }
    public Counts add(Counts a, Counts b) { Map<String, Long> m = new HashMap<>(a.of()); b.of().forEach((k, n) -> m.merge(k, n, Long::sum)); %s return new Counts(m); }
    public Counts negate(Counts a) { Map<String, Long> m = new HashMap<>(a.of()); m.replaceAll((k, n) -> -n); return new Counts(m); }
    public Boolean result(Counts sum, long rows) { return sum.of().size() > 1; }
  }
  public void define(Pipeline p) { p.output("shops", p.input(Input.of("sales", Sale.class, "id")).groupBy(String.class, Sale::shop).aggregate("mixed", Shop.class, new Mixed()), "shop"); }"""
RIGHT = [dict(shop="Oslo", mixed=False)]


def published(store, clean):
    df("init", store, "--pipeline", "Shops", "--jar", build("Shops", JOB % clean), "--partitions", "2")
    for batch in ([dict(id=1, shop="Oslo", item="tea"), dict(id=2, shop="Oslo", item="cake")], [dict(id=2, deleted=True)]):
        df("submit", store, write("a.jsonl", batch))
        if attempt("run", store, "--mode", "incremental").returncode:
            return None
    return rows(store, "shops")


if published("control", "m.values().removeIf(n -> n == 0);") != RIGHT:
    broken("control")
got = published("store", "")
verdict(got not in (None, RIGHT), f"with only tea left, the run publishes {got}, and verify exits {attempt('verify', 'store').returncode}")
