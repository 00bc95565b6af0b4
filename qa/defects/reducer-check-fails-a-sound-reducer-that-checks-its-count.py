#!/usr/bin/env python3
"""A sound reducer keeps a count and the greatest double, and its record refuses a count below 1. ReducerCheck merges
a value with itself 53 times, the int wraps around, and the check blames the reducer, with an example of three rows
on which it does not fail. The control keeps the greatest long instead."""
from common import broken, verdict
from platforms_lib import with_test_kit

seen = with_test_kit(
    """
  public record Reading(String sensor, long value) {}
  public record OfLongs(int count, long max) { public OfLongs { if (count < 1) throw new IllegalArgumentException("no readings"); } }
  public record OfDoubles(int count, double max) { public OfDoubles { if (count < 1) throw new IllegalArgumentException("no readings"); } }
  public static void main(String[] none) {
    show("longs", ReducerCheck.of(Reducers.merging(OfLongs.class, (Reading r) -> new OfLongs(1, r.value()),
        (a, b) -> new OfLongs(a.count() + b.count(), Math.max(a.max(), b.max()))), Reading.class)::run);
    show("doubles", ReducerCheck.of(Reducers.merging(OfDoubles.class, (Reading r) -> new OfDoubles(1, r.value()),
        (a, b) -> new OfDoubles(a.count() + b.count(), Math.max(a.max(), b.max()))), Reading.class)::run);
  }
"""  # noqa: E501
)
seen["longs"] == "passed" or broken("the control failed:", seen)
verdict(seen["doubles"] != "passed", f"ReducerCheck says: {seen['doubles']}")
