#!/usr/bin/env python3
"""A mergeable reducer unites BitSets, with a codec from `Codec.from`, and two maps read its result. Release 0.2.0 runs
this job. After the upgrade every run fails, because the engine cannot copy the result. The control has one reader."""
from common import broken, build, verdict
from core_engine_lib import previous_release, publish, run

build(
    "Days",
    """
  record Visit(long id, String user, int day) {}
  record Figure(String user, int value) {}

  static final dev.deltaforge.api.codec.Codec<byte[]> BYTES = dev.deltaforge.api.codec.Codec.of(byte[].class);
  static final dev.deltaforge.api.codec.Codec<BitSet> BITS = dev.deltaforge.api.codec.Codec.from(
      BYTES.shape(), (out, bits) -> BYTES.write(out, bits.toByteArray()), in -> BitSet.valueOf(BYTES.read(in)));

  static final class Union implements Reducer.Mergeable<Visit, BitSet, BitSet> {
    public dev.deltaforge.api.codec.Codec<BitSet> values() { return BITS; }
    public dev.deltaforge.api.codec.Codec<BitSet> results() { return BITS; }
    public BitSet valueOf(Visit visit) { BitSet one = new BitSet(); one.set(visit.day()); return one; }
    public BitSet merge(BitSet a, BitSet b) { BitSet both = (BitSet) a.clone(); both.or(b); return both; }
    public BitSet result(BitSet merged) { return merged; }
  }

  public void define(Pipeline p) {
    Keyed<String, BitSet> days = p.input(Input.of("visits", Visit.class, "id")).groupBy(String.class, Visit::user).reduce("days", new Union());
    p.output("active", days.map(Figure.class, (user, bits) -> new Figure(user, bits.cardinality())), "user");
    if (p.parameters().integer("readers", 2) == 2) {
      p.output("first", days.map(Figure.class, (user, bits) -> new Figure(user, bits.nextSetBit(0))), "user");
    }
  }""",  # noqa: E501
)
VISITS = [{"id": i, "user": "ada", "day": day} for i, day in enumerate([7, 3, 7])]
RIGHT = {"active": [{"user": "ada", "value": 2}], "first": [{"user": "ada", "value": 3}]}
if (control := publish("one", "Days", VISITS, ["active"], "--param=readers=1")) != {"active": RIGHT["active"]}:
    broken("one reader gave", control)
if (control := publish("two", "Days", VISITS, RIGHT, release=previous_release())) != RIGHT:
    broken("release 0.2.0 gave", control)
got = run("two", RIGHT)
verdict(got != RIGHT, f"0.2.0 published both tables, and the first run after the upgrade gave: {got}")
