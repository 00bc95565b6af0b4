package dev.deltaforge.spark.shuffle;

import java.util.List;

/**
 * The part of one stage's output that goes to one later stage in one hop, or in two.
 *
 * @param offset the partition of {@code source} that has shard 0
 * @param traffic what each task sent; empty after a first hop
 */
record StageOutput(ShuffleStage source, boolean takesTwoHops, int offset, List<Traffic> traffic) {

  ShuffleRange range() {
    return new ShuffleRange(source.shuffle(), offset);
  }

  long bytes() {
    return traffic.stream().mapToLong(Traffic::bytes).sum();
  }
}
