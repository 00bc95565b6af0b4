#!/usr/bin/env python3
"""A record between two maps has an accessor of its own, which gives a refund's cents as a negative number. The copy
between two modules stores what that accessor returns, so the next module negates it again, and adds refunds to the
takings. The control is the same code as one module."""
from common import broken, build, verdict
from core_engine_lib import command, publish

build(
    "Takings",
    """
  public record Sale(long id, long cents, boolean refund) {}
  public record Total(long entries, long cents) {}
  public record Entry(long cents, boolean refund) {
    @Override public long cents() { return refund ? -cents : cents; }
  }

  public static final class Parse implements JobModule<Rows<Entry>> {
    public Rows<Entry> define(Pipeline p) {
      return p.input(Input.of("sales", Sale.class, "id")).map(Entry.class, sale -> new Entry(sale.cents(), sale.refund()));
    }
  }

  public void define(Pipeline p) {
    Rows<Entry> entries = p.parameters().flag("divided", false) ? p.include(Parse.class) : new Parse().define(p);
    p.output("total", entries.groupAll().totals("total", Total.class, Entry::cents));
  }""",  # noqa: E501
)
SALES = [{"id": 1, "cents": 500, "refund": False}, {"id": 2, "cents": 200, "refund": True}]
RIGHT = {"total": [{"entries": 2, "cents": 300}]}
if (control := publish("whole", "Takings", SALES, RIGHT)) != RIGHT:
    broken("the control gave", control)
if (init := command("init", "trial", "--pipeline", "Takings", "--jar", "job.jar", "--param=divided=true")).returncode:
    verdict("Entry" not in init.stderr, f"the divided job is refused: {init.stderr}")
got = publish("divided", "Takings", SALES, RIGHT, "--param=divided=true")
verdict(got != RIGHT, f"as one module the job gives {control}, and as two {got}")
