package dev.deltaforge.spark.placement;

import dev.deltaforge.engine.shuffle.Shards;
import java.util.OptionalInt;

/**
 * The cores of a cluster, and how many shards a run should have on them.
 *
 * <p>With 2,000 partitions, 994 cores and 128 of them on preferred workers, a small run has 125
 * shards, a large incremental one 667, and a full run 2,000.
 *
 * @param coresHere those that have an executor, or will in a moment
 * @param coresKnown those that are here, and those of workers that have just left
 * @param preferredCores how many of those cache the saved state and do the small runs
 * @param smallRunBytes the most input that each of those cores maps before a run moves to other
 *     workers
 */
public record Capacity(int coresHere, int coresKnown, int preferredCores, long smallRunBytes) {
  /**
   * Above this much input for each core, a substitute's double share costs more than cold caches.
   */
  private static final long BIG_RUN_BYTES = 64L << 20;

  /**
   * A run that leaves the preferred workers gives each shard at least this fraction of a small
   * run's limit.
   */
  private static final int LEAST_WIDENING = 4;

  /** Leaving the preferred workers must multiply the shards by this, to make up for cold caches. */
  private static final double LEAST_GAIN = 1.5;

  /** More would even the work out little further, and the shuffle grows with their square. */
  private static final int MOST_SHARDS_PER_CORE = 8;

  /** The same limit for large clusters, where the driver's cost for each task adds up. */
  private static final int MOST_SHARDS_PER_CORE_AT_SCALE = 4;

  private static final int SHARDS_AT_SCALE = 1024;

  /** Returns how many shards a run should have for so much input. */
  public int shards(long inputBytes, int partitions) {
    if (!hasOtherWorkers(partitions)) {
      boolean isBig = coresHere > 0 && inputBytes > BIG_RUN_BYTES * coresHere;
      return Shards.fewest(isBig ? coresHere : coresKnown, partitions);
    }
    int preferred = Shards.fewest(preferredCores, partitions);
    long worthwhile = Math.min(coresHere, LEAST_WIDENING * inputBytes / smallRunBytes);
    int wide = inWaves(inputBytes, partitions).orElse(Shards.fewest((int) worthwhile, partitions));
    return inputBytes > smallRunBytes * preferred && wide >= LEAST_GAIN * preferred
        ? wide
        : preferred;
  }

  /** Returns as {@link #shards}, but never leaves the preferred workers for other workers. */
  public int preferredShards(long inputBytes, int partitions) {
    return hasOtherWorkers(partitions)
        ? Shards.fewest(preferredCores, partitions)
        : shards(inputBytes, partitions);
  }

  /** Returns as {@link #shards}, for work that gains nothing from the caches. */
  public int roamingShards(long inputBytes, int partitions) {
    return inWaves(inputBytes, partitions).orElse(shards(inputBytes, partitions));
  }

  /**
   * Returns how many shards background work may have. A stage has no more tasks than shards, so the
   * other cores stay free for runs: all the preferred workers' cores if those are at most half of
   * the cores, and in any case a quarter. A single core cannot be shared.
   */
  public int backgroundShards(int partitions) {
    int preferred = Shards.fewest(preferredCores, partitions);
    int free = Math.max(2 * preferred <= coresHere ? preferred : 0, (coresHere + 3) / 4);
    return Shards.fewest(coresHere - free, partitions);
  }

  /**
   * Cuts work into several waves of tasks if it is big enough, so that no core is left without a
   * task and fast cores do more than slow ones.
   */
  private OptionalInt inWaves(long inputBytes, int partitions) {
    int wave = Shards.fewest(coresKnown, partitions);
    long worthwhile = Math.min(MOST_SHARDS_PER_CORE, inputBytes / wave / BIG_RUN_BYTES);
    long waves =
        Math.min(worthwhile, Math.max(MOST_SHARDS_PER_CORE_AT_SCALE, SHARDS_AT_SCALE / wave));
    return waves > 1
        ? OptionalInt.of((int) Math.min(partitions, wave * waves))
        : OptionalInt.empty();
  }

  /** Returns whether a large run can use more shards than the preferred workers have. */
  boolean hasOtherWorkers(int partitions) {
    return Shards.fewest(preferredCores, partitions) < Shards.fewest(coresKnown, partitions);
  }
}
