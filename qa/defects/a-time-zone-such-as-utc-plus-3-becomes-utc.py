#!/usr/bin/env python3
"""`--time-zone UTC+3` is accepted and recorded, but on Java 17 the job runs in UTC, and counts sales on the wrong day.
The control spells the same zone GMT+3."""
from common import broken, build, verdict
from changing_a_job_lib import publish

build(
    "Daily",
    """
  record Sale(long id, java.time.Instant at) {}
  record Day(java.time.LocalDate day, long sales) {}

  public void define(Pipeline p) {
    p.output("daily", p.input(Input.of("sales", Sale.class, "id"))
        .groupBy(java.time.LocalDate.class, sale -> java.time.LocalDate.ofInstant(sale.at(), java.time.ZoneId.systemDefault()))
        .totals("daily", Day.class), "day");
  }""",  # noqa: E501
)
RIGHT = [{"day": "2027-01-02", "sales": 1}]


def daily(zone):
    return publish(
        zone[:3], "Daily", ["job.jar"], [{"id": 1, "at": "2027-01-02T01:00:00+03:00"}], "daily", "--time-zone", zone
    )


if (control := daily("GMT+3")) != RIGHT:
    broken("the control gave", control)
got = daily("UTC+3")
verdict(
    got != RIGHT and not isinstance(got, str), f"under --time-zone UTC+3, a sale at 2027-01-02T01:00+03:00 gives {got}"
)
