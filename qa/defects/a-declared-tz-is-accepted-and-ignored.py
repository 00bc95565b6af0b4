#!/usr/bin/env python3
"""A job that ran with TZ=Asia/Tokyo or -Duser.timezone is deployed with `--env` or `--property` for it. Both are
accepted without a word and change nothing, so sales are booked on the wrong day."""
import os

from common import broken, build, verdict
from leads_lib import publish, show, table

os.environ["TZ"] = "UTC"
build(
    "Days",
    """record Sale(String id, long n) {} record Day(String id, String day) {}
  public void define(Pipeline p) {
    p.output("out", p.input(Input.of("in", Sale.class, "id")).map(Day.class, s -> new Day(s.id(),
        "" + java.time.Instant.ofEpochSecond(s.n()).atZone(java.time.ZoneId.systemDefault()).toLocalDate())), "id");
  }""",
)


def day(store, *options):
    if show("init", store, "--pipeline", "Days", "--jar", "job.jar", *options).returncode == 2:
        return "refused"
    publish(store, tea=20 * 3600)
    return table(store, "day")["tea"]


if day("control", "--time-zone", "Asia/Tokyo") != "1970-01-02":
    broken("the control")
days = [day("env", "--env", "TZ=Asia/Tokyo"), day("property", "--property", "user.timezone=Asia/Tokyo")]
verdict("1970-01-01" in days, f"a declared zone must give 1970-01-02, or be refused; it gave {days}")
