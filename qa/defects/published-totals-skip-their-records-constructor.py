#!/usr/bin/env python3
"""The record of `totals` sets its decimal key to two places in its constructor, as the manual advises to call
`setScale` on such a key. Published as it is, the table never meets that constructor, and has rows that the record
cannot hold. The control is the same totals behind a filter that keeps every row, which turns the optimization off."""
import os

from common import broken, build, df, verdict

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2"
build(
    "Prices",
    """
  public record Sale(long id, java.math.BigDecimal price, long units) {}
  public record AtPrice(java.math.BigDecimal price, long sales, long units) {
    public AtPrice {
      price = price.setScale(2);
      units = Math.max(0, units);  // More returns than sales are shown as none sold.
    }
  }

  public void define(Pipeline p) {
    Rows<AtPrice> totals = p.input(Input.of("sales", Sale.class, "id"))
        .groupBy(java.math.BigDecimal.class, Sale::price).totals("at price", AtPrice.class, Sale::units);
    p.output("prices", p.parameters().flag("filtered", false) ? totals.filter(row -> true) : totals, "price");
  }""",
)
with open("sales.jsonl", "w") as out:
    out.write('{"id":1,"price":1.50,"units":2}\n{"id":2,"price":1.50,"units":-5}\n')
RIGHT = '{"price":1.50,"sales":2,"units":0}'


def published(store, *flags):
    df("init", store, "--pipeline", "Prices", "--jar", "job.jar", "--partitions", "4", *flags)
    df("submit", store, "sales.jsonl")
    df("run", store)
    return df("get", store, "prices").strip()


if (control := published("control", "--param=filtered=true")) != RIGHT:
    broken("the control gave", control)
got = published("trial")
verdict(got != RIGHT, f"behind a filter that keeps all, the table has {control}, and without it {got}")
