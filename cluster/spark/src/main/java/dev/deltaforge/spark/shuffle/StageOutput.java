package dev.deltaforge.spark.shuffle;

import java.util.List;

/**
 * The part of one stage's output that goes to one later stage in one {@link DeliveryMode}.
 *
 * @param offset the partition of {@code source} that has shard 0
 * @param traffic what each task sent; empty after a first hop
 */
record StageOutput(ShuffleStage source, DeliveryMode mode, int offset, List<Traffic> traffic) {
  enum DeliveryMode {
    ONE_HOP,
    TWO_HOPS
  }

  ShuffleRange range() {
    return new ShuffleRange(source.shuffle(), offset);
  }

  boolean takesTwoHops() {
    return mode == DeliveryMode.TWO_HOPS;
  }

  long bytes() {
    return traffic.stream().mapToLong(Traffic::bytes).sum();
  }
}
