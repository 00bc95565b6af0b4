#!/usr/bin/env python3
"""Top-k pushdown lets each `min`, `max` or `top` of published totals buffer an eighth of the task's memory. Twelve
of them exhaust a heap of 128 MB once a group has some 90,000 rows. The control has a filter that keeps every row,
and so turns the pushdown off."""
from common import broken, build, verdict
from slices_lib import publish

build(
    "Ends",
    f"""
  record View(long id, String site, String url, long value) {{}}
  record Key(String site, String url) {{}}
  record Page(String site, String url, long views, long value) {{}}
  record End(long value, String url) {{}}
  record Site(String site, {", ".join(f"End e{i}" for i in range(12))}) {{}}

  @SuppressWarnings("unchecked")
  public void define(Pipeline p) {{
    Rows<Page> pages = p.input(Input.of("views", View.class, "id"))
        .groupBy(Key.class, v -> new Key(v.site(), v.url())).totals("pages", Page.class, View::value);
    p.output("pages", pages, "site");
    Reducer<Page, ?>[] ends = new Reducer[12];
    Arrays.setAll(ends, i -> Reducers.<Page, End>max(End.class, page -> new End(page.value() % (1000 - i), page.url())));
    p.output("sites", (p.parameters().flag("filtered", false) ? pages.filter(page -> true) : pages)
        .groupBy(String.class, Page::site).aggregate("sites", Site.class, ends), "site");
  }}""",  # noqa: E501
)


def outcome(filtered):
    views = (
        {"id": i, "site": f"s{i % 2}", "url": f"https://example.com/{'p' * 60}{i}", "value": i * 7919}
        for i in range(190_000)
    )
    return publish(filtered, "Ends", views, ["sites"], f"--param=filtered={filtered}", java="-Xmx128m")


if isinstance(control := outcome("true"), str):
    broken("the control gave", control)
got = outcome("false")
verdict(got != control, f"with the pushdown: {'the same rows' if got == control else str(got)[:400]}")
