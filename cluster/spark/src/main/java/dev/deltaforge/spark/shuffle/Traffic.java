package dev.deltaforge.spark.shuffle;

import java.io.Serializable;
import java.util.HashMap;
import java.util.Map;

/**
 * What one task put in one destination for a later stage: for how many shards, and how much.
 *
 * @param excess for the few shards that got the most, their bytes beyond the mean
 */
public record Traffic(int shards, long bytes, Map<Integer, Long> excess) implements Serializable {
  /** Every task reports to the driver, so it cannot name every shard. */
  private static final int MOST_NAMED = 16;

  /** Sums up the bytes of each shard that got any. */
  static Traffic of(Map<Integer, Long> byShard) {
    long bytes = byShard.values().stream().mapToLong(it -> it).sum();
    long mean = bytes / Math.max(1, byShard.size());
    Map<Integer, Long> excess = new HashMap<>();
    byShard.entrySet().stream()
        .filter(it -> it.getValue() > mean)
        .sorted(Map.Entry.<Integer, Long>comparingByValue().reversed())
        .limit(MOST_NAMED)
        .forEach(it -> excess.put(it.getKey(), it.getValue() - mean));
    return new Traffic(byShard.size(), bytes, excess);
  }
}
