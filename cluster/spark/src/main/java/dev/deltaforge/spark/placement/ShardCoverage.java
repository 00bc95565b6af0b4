package dev.deltaforge.spark.placement;

/**
 * How many of a small run's shards have a worker here that caches their state.
 *
 * @param onPreferred the shards whose preferred worker is here
 * @param onStandby the shards whose preferred worker is missing, but whose standby replica is here
 */
public record ShardCoverage(int shards, int onPreferred, int onStandby) {
  /** A new leader may start its first run with one shard in this many on a substitute. */
  private static final int SHARDS_PER_SUBSTITUTE = 20;

  /**
   * Returns whether a run would find a warm cache for every shard, and few preferred workers are
   * missing.
   */
  boolean isEnough() {
    return onPreferred + onStandby == shards && onStandby <= shards / SHARDS_PER_SUBSTITUTE;
  }
}
