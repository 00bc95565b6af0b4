package dev.deltaforge.engine.input;

import dev.deltaforge.engine.shuffle.Shards;

/**
 * How many bytes one round of compaction may read, in all and in each shard. A round lasts as long
 * as its busiest shard, so no shard gets what the others leave. A job is paid for after it is
 * chosen, so the last one may go beyond either limit.
 */
public final class CompactionBudget {
  private final Shards shards;
  private final long bytesAShard;
  private final double[] spent;
  private long left;

  public CompactionBudget(long bytes, long bytesAShard, Shards shards) {
    this.shards = shards;
    this.bytesAShard = bytesAShard;
    spent = new double[shards.count()];
    left = bytes;
  }

  /** Returns what is left for work in these partitions, which is not positive once it is spent. */
  public long leftIn(int firstPartition, int lastPartition) {
    long least = left;
    for (int shard = shards.of(firstPartition); shard <= shards.of(lastPartition); shard++) {
      least = Math.min(least, bytesAShard - (long) spent[shard]);
    }
    return least;
  }

  /** Pays for work that is spread evenly over the shards of these partitions. */
  public void spend(int firstPartition, int lastPartition, long bytes) {
    int first = shards.of(firstPartition);
    int last = shards.of(lastPartition);
    for (int shard = first; shard <= last; shard++) {
      spent[shard] += (double) bytes / (last - first + 1);
    }
    left -= bytes;
  }
}
