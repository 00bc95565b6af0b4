#!/usr/bin/env python3
"""A job draws a sample with a generator that it seeds with each record's key. The JDK looks for its generators through
the job's class loader, which hides them, so every record fails. The control uses java.util.SplittableRandom."""
from common import broken, build, verdict
from changing_a_job_lib import plain_java, publish

build(
    "Sample",
    """
  record Item(long id, String algorithm) {}
  record Draw(long id, int bucket) {}

  static Draw draw(Item item) {
    return new Draw(item.id(), java.util.random.RandomGeneratorFactory.of(item.algorithm()).create(item.id()).nextInt(1000));
  }

  public static void main(String[] args) { System.out.println(draw(new Item(7, args[0])).bucket()); }

  public void define(Pipeline p) {
    p.output("draws", p.input(Input.of("items", Item.class, "id")).map(Draw.class, Sample::draw), "id");
  }""",  # noqa: E501
)


def difference(algorithm):
    got = publish(algorithm, "Sample", ["job.jar"], [{"id": 7, "algorithm": algorithm}], "draws")
    return got != [{"id": 7, "bucket": int(plain_java("Sample", ["job.jar"], algorithm))}] and got


if control := difference("SplittableRandom"):
    broken("the control gave", control)
found = difference("L32X64MixRandom")
verdict(found, f"the JDK's default generator gives {str(found or 'what it gives in plain Java')[:330]}")
