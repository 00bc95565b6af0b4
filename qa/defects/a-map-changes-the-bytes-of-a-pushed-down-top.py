#!/usr/bin/env python3
"""`Totals` hands one row object to its consumers and then to the pushed-down top-k filters, and puts no array back in between. So a map that changes a `byte[]`
of the key in place still changes it for another step, against docs/reference/types.md ("other steps still see the row as it was"). The control clones."""
from common import *
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=2"
JOB = """record Hit(long id, String site, byte[] tag) {} record Key(String site, byte[] tag) {} record Total(String site, byte[] tag, long hits) {}
  record Best(String site, @dev.deltaforge.api.codec.Descending long hits, String tag) {} record Text(String site, String text) {}
  public void define(Pipeline p) {
    Rows<Total> totals = p.input(Input.of("hits", Hit.class, "id")).groupBy(Key.class, h -> new Key(h.site(), h.tag())).totals("totals", Total.class);
    p.output("totals", totals, "site"); p.output("clear", totals.map(Text.class, t -> { byte[] b = t.tag()%s; for (int i = 0; i < b.length; i++) b[i] ^= 0x20; return new Text(t.site(), HexFormat.of().formatHex(b)); }), "site");
    p.output("best", totals.groupBy(String.class, Total::site).top("best", 2, Best.class, t -> new Best(t.site(), t.hits(), HexFormat.of().formatHex(t.tag()))), "site");
  }"""
batch = write("a.jsonl", [dict(id=1, site="a", tag="AQID")])
RIGHT = [dict(site="a", hits=1, tag="010203")]


def published(store, copy):
    df("init", store, "--pipeline", "J", "--jar", build("J", JOB % copy), "--partitions", "2")
    df("submit", store, batch)
    return None if attempt("run", store).returncode else rows(store, "best")


if published("control", ".clone()") != RIGHT:
    broken("control")
got = published("store", "")
verdict(got not in (None, RIGHT), f"010203 was submitted; a top-k that only prints it published {got}")
