#!/usr/bin/env python3
"""If the record declares the order's field, `export --input` writes the record's own value, and not the later one that
a revisit gave its key. In a store that is filled from the export, an older fetch then replaces the page."""
from common import broken, build, df, rows, verdict
from sending_data_lib import fetch, revisit

build(
    "Pages",
    """
  record Dated(String url, java.time.Instant fetched, String html) {}
  record Page(String url, String html) {}
  public void define(Pipeline p) {
    p.output("pages", p.parameters().flag("declared", true)
        ? p.input(Input.of("crawl", Dated.class, "url").orderedBy("fetched")).map(Page.class, d -> new Page(d.url(), d.html()))
        : p.input(Input.of("crawl", Page.class, "url").orderedBy("fetched")), "url");
  }""",  # noqa: E501
)
URL, DAY = "http://example.com/", 86400
open("monday-and-wednesday.warc", "wb").write(fetch(URL, DAY, "<p>A") + revisit(URL, 3 * DAY, "<p>A"))
open("tuesday.warc", "wb").write(fetch(URL, 2 * DAY, "<p>B"))


def outcome(declared):
    old, new, export = f"old-{declared}", f"new-{declared}", f"export-{declared}"
    for store in (old, new):
        df("init", store, "--pipeline", "Pages", "--jar", "job.jar", "--param", f"declared={declared}")
    df("submit", old, "monday-and-wednesday.warc")
    df("run", old)
    df("export", old, "--input", "crawl", "--out", export)
    df("submit", new, export)
    df("submit", new, "tuesday.warc")
    df("run", new)
    return rows(new, "pages")[0]["html"]


if outcome("false") != "<p>A":
    broken("the control")
found = outcome("true")
verdict(found != "<p>A", f"the latest fetch says '<p>A', and the store that was given the export has '{found}'")
