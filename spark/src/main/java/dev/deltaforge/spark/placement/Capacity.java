package dev.deltaforge.spark.placement;

import java.util.OptionalInt;

/**
 * The cores of a cluster, and into how many lanes to cut a run for them.
 *
 * <p>With 2,000 partitions, 994 cores and 128 of them as homes, a small run has 125 lanes, a large
 * incremental one 667, and a full run 2,000.
 *
 * @param coresHere those that have an executor, or will in a moment
 * @param coresKnown those that are here, and those of workers that have just left
 * @param homeCores how many of those cache the saved state and do the small runs
 * @param smallRunBytes the most input that each home maps before a run moves to other workers
 */
public record Capacity(int coresHere, int coresKnown, int homeCores, long smallRunBytes) {
  /** Above this much input for each core, a stand-in's double share costs more than cold caches. */
  private static final long BIG_RUN_BYTES = 64L << 20;

  /** A run that leaves the homes gives each lane at least this fraction of a small run's limit. */
  private static final int LEAST_WIDENING = 4;

  /** Fewer lanes than this many times the homes do not make up for cold caches. */
  private static final double LEAST_GAIN = 1.5;

  /** More would even the work out little further, and the exchange grows with their square. */
  private static final int MOST_LANES_PER_CORE = 8;

  /** The same limit for large clusters, where the driver's cost for each task adds up. */
  private static final int MOST_LANES_PER_CORE_AT_SCALE = 4;

  private static final int LANES_AT_SCALE = 1024;

  /** Returns into how many lanes to cut the partitions for so much input. */
  public int lanes(long inputBytes, int partitions) {
    if (!hasWorkersBesideHomes(partitions)) {
      boolean isBig = coresHere > 0 && inputBytes > BIG_RUN_BYTES * coresHere;
      return fewestLanes(isBig ? coresHere : coresKnown, partitions);
    }
    int homes = fewestLanes(homeCores, partitions);
    long worthwhile = Math.min(coresHere, LEAST_WIDENING * inputBytes / smallRunBytes);
    int wide = inWaves(inputBytes, partitions).orElse(fewestLanes((int) worthwhile, partitions));
    return inputBytes > smallRunBytes * homes && wide >= LEAST_GAIN * homes ? wide : homes;
  }

  /** Returns as {@link #lanes}, but never leaves the homes for other workers. */
  public int homeLanes(long inputBytes, int partitions) {
    return hasWorkersBesideHomes(partitions)
        ? fewestLanes(homeCores, partitions)
        : lanes(inputBytes, partitions);
  }

  /** Returns as {@link #lanes}, for work that gains nothing from the caches. */
  public int roamingLanes(long inputBytes, int partitions) {
    return inWaves(inputBytes, partitions).orElse(lanes(inputBytes, partitions));
  }

  /**
   * Returns how many lanes background work may have. A stage has no more tasks than lanes, so the
   * other cores stay free for runs: all the homes if they are at most half of the cores, and in any
   * case a quarter. A single core cannot be shared.
   */
  public int backgroundLanes(int partitions) {
    int homes = fewestLanes(homeCores, partitions);
    int free = Math.max(2 * homes <= coresHere ? homes : 0, (coresHere + 3) / 4);
    return fewestLanes(coresHere - free, partitions);
  }

  /**
   * Cuts work into several waves of tasks if it is big enough, so that no core is left without a
   * task and fast cores do more than slow ones.
   */
  private OptionalInt inWaves(long inputBytes, int partitions) {
    int wave = fewestLanes(coresKnown, partitions);
    long worthwhile = Math.min(MOST_LANES_PER_CORE, inputBytes / wave / BIG_RUN_BYTES);
    long waves =
        Math.min(worthwhile, Math.max(MOST_LANES_PER_CORE_AT_SCALE, LANES_AT_SCALE / wave));
    return waves > 1
        ? OptionalInt.of((int) Math.min(partitions, wave * waves))
        : OptionalInt.empty();
  }

  /** Returns whether a large run can use more lanes than the homes have. */
  boolean hasWorkersBesideHomes(int partitions) {
    return fewestLanes(homeCores, partitions) < fewestLanes(coresKnown, partitions);
  }

  /**
   * Returns the fewest lanes whose longest is as short as these cores allow. It changes only now
   * and then with the cores, and those left over are there to stand in for others.
   */
  static int fewestLanes(int cores, int partitions) {
    int workable = Math.max(1, cores);
    int longest = (partitions + workable - 1) / workable;
    return (partitions + longest - 1) / longest;
  }
}
