package dev.deltaforge.spark.exchange;

import java.util.List;

/**
 * What some tasks of one stage sent to another stage, all by the same way.
 *
 * @param offset the partition of {@code output} that has lane 0
 * @param traffic of each sender; none after a first hop
 */
record Mail(Output output, Way way, int offset, List<Traffic> traffic) {
  enum Way {
    /** The driver has a copy of it all, so that nobody need read the shuffle. */
    DRIVER,
    ONE_HOP,
    TWO_HOPS
  }

  Route route() {
    return new Route(output.shuffle(), offset);
  }

  boolean takesTwoHops() {
    return way == Way.TWO_HOPS;
  }

  long bytes() {
    return traffic.stream().mapToLong(sent -> sent.bytes).sum();
  }
}
