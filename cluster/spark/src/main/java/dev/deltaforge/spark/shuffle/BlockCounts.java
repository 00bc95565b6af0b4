package dev.deltaforge.spark.shuffle;

import java.io.Serializable;
import java.util.HashMap;
import java.util.Map;

/**
 * How many blocks were sent to each shard of each stage. Every task reports one, so a count takes
 * one byte and wraps around. That is enough for a suspicion, and the audit has the last word.
 */
public final class BlockCounts implements Serializable {
  private static final long serialVersionUID = 1;

  private final int shards;
  private final Map<Integer, byte[]> byStage = new HashMap<>();

  public BlockCounts(int shards) {
    this.shards = shards;
  }

  public void add(BlockCounts other) {
    other.byStage.forEach(
        (stage, counts) -> {
          byte[] sums = of(stage);
          for (int shard = 0; shard < shards; shard++) {
            sums[shard] += counts[shard];
          }
        });
  }

  /** Returns whether a task that got so many blocks may have got them all. */
  public boolean agreesWith(int stage, int shard, int received) {
    return byStage.containsKey(stage) ? of(stage)[shard] == (byte) received : received == 0;
  }

  void count(int stage, int shard) {
    of(stage)[shard]++;
  }

  private byte[] of(int stage) {
    return byStage.computeIfAbsent(stage, first -> new byte[shards]);
  }
}
