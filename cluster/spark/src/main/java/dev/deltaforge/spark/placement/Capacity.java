package dev.deltaforge.spark.placement;

import dev.deltaforge.engine.shuffle.Shards;
import java.util.OptionalInt;

/**
 * The cores of a cluster, and how many shards work should have on them.
 *
 * <p>With 2,000 partitions and 994 cores, a large incremental run has 667 shards, and a full run
 * 2,000.
 *
 * @param cores those that it has, or would ask for
 * @param fewestCores how many of those even the smallest work gets
 * @param smallRunBytes the most input that a shard of a small run maps
 */
public record Capacity(int cores, int fewestCores, long smallRunBytes) {
  /** With less input, a shard is not worth a task of its own in a later wave. */
  private static final long WAVE_BYTES = 64L << 20;

  /** Each shard gets at least this fraction of a small run's limit. */
  private static final int LEAST_WIDENING = 4;

  /** More would even the work out little further, and the shuffle grows with their square. */
  private static final int MOST_SHARDS_PER_CORE = 8;

  /** The same limit for large clusters, where the driver's cost for each task adds up. */
  private static final int MOST_SHARDS_PER_CORE_AT_SCALE = 4;

  private static final int SHARDS_AT_SCALE = 1024;

  /** The longest shard may have this many times the mean number of partitions. */
  private static final double MOST_UNEVENNESS = 1.125;

  /** Returns how many shards work on so much input should have. */
  public int shards(long inputBytes, int partitions) {
    long worthwhile = Math.max(fewestCores, LEAST_WIDENING * inputBytes / smallRunBytes);
    return inWaves(inputBytes, partitions)
        .orElse(Shards.fewest((int) Math.min(cores, worthwhile), partitions));
  }

  /**
   * Returns how many shards background work may have. A stage has no more tasks than shards, so a
   * quarter of the cores stay free for runs. A single core cannot be shared.
   */
  public static int backgroundShards(int cores, int partitions) {
    return Shards.fewest(cores - (cores + 3) / 4, partitions);
  }

  /**
   * Cuts work into several waves of tasks if it is big enough, so that no core is left without a
   * task and fast cores do more than slow ones.
   */
  private OptionalInt inWaves(long inputBytes, int partitions) {
    int wave = Shards.fewest(cores, partitions);
    long worthwhile = Math.min(MOST_SHARDS_PER_CORE, inputBytes / wave / WAVE_BYTES);
    long waves =
        Math.min(worthwhile, Math.max(MOST_SHARDS_PER_CORE_AT_SCALE, SHARDS_AT_SCALE / wave));
    if (waves <= 1) {
      return OptionalInt.empty();
    }
    long shards = wave * waves;
    while (shards < partitions && !isEven(shards, partitions)) {
      shards += wave;
    }
    return OptionalInt.of((int) Math.min(partitions, shards));
  }

  /** Of 1,600 shards for 2,000 partitions, a quarter would have twice the work of the others. */
  private static boolean isEven(long shards, int partitions) {
    long longest = (partitions + shards - 1) / shards;
    return longest * shards <= MOST_UNEVENNESS * partitions;
  }
}
