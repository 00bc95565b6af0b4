package dev.deltaforge.spark.shuffle;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/**
 * The order in which one stage's tasks start. Those with far more input than the others come first,
 * as they would otherwise end the stage. Of the rest, each worker's first shard comes before any
 * worker's second, so an idle worker takes a task of the worker that is furthest behind.
 */
final class TaskOrder {
  /** A shard counts as large once its excess is this fraction of the mean shard's input. */
  private static final int LEAST_EXCESS = 8;

  private final int shards;
  private final int shardsPerWorker;
  private final Map<Integer, Long> excess = new HashMap<>();
  private long bytes;

  TaskOrder(int shards, int shardsPerWorker) {
    this.shards = shards;
    this.shardsPerWorker = shardsPerWorker;
  }

  /** Notes what an earlier task has sent to the stage. */
  void add(Traffic sent) {
    bytes += sent.bytes();
    sent.excess().forEach((shard, more) -> excess.merge(shard, more, Long::sum));
  }

  Comparator<Integer> ofShards() {
    return Comparator.comparingLong((Integer shard) -> -notableExcess(shard))
        .thenComparingInt(shard -> shard % shardsPerWorker);
  }

  private long notableExcess(int shard) {
    long more = excess.getOrDefault(shard, 0L);
    return more * LEAST_EXCESS < bytes / shards ? 0 : more;
  }
}
