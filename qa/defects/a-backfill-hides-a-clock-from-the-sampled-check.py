#!/usr/bin/env python3
"""A module's first map reads the clock, which the sampled check is meant to catch. A deployment adds a table on its
input, and keeps the module's rows. Its backfill writes the check's hashes anew, so the stale rows are never caught."""
import time

from common import broken, build, df, verdict
from leads_lib import items, publish, show

MIDNIGHT = int(time.time() + 25)
SOURCE = """public record Item(String id, long n) {} public record Age(String id, boolean isOld) {}
  public static class Ages implements JobModule<Rows<Item>> {
    public Rows<Item> define(Pipeline p) {
      Rows<Item> in = p.input(Input.of("in", Item.class, "id"));
      p.output("ages", in.map(Age.class, it -> new Age(it.id(), System.currentTimeMillis() > %d000L)), "id");
      return in;
    }
  }
  public void define(Pipeline p) { p.output("t" + p.parameters().integer("t", 1), p.include(Ages.class), "id"); }"""
JOB = ["--pipeline", "Shop", "--jar", build("Shop", SOURCE % MIDNIGHT)]
for name in ("control", "store"):
    df("init", name, *JOB, "--partitions", "1")
    publish(name, tea=1, milk=1)
if time.time() > MIDNIGHT:
    broken("the first runs were too slow")
time.sleep(MIDNIGHT + 1 - time.time())


def is_caught(store):
    for n in range(5):
        df("submit", store, items("b.jsonl", rice=n))
        if show("run", store, "--mode", "incremental").returncode:
            return True
    return False


if not is_caught("control"):
    broken("the control")
df("deploy", "store", *JOB, "--param", "t=2")
hidden = not show("run", "store").returncode and not is_caught("store") and show("verify", "store").returncode == 1
verdict(hidden, "a whole round of the sampled check must find the kept rows that differ from a run from scratch")
