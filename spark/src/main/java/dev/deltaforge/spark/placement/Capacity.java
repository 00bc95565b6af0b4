package dev.deltaforge.spark.placement;

/**
 * The cores of a cluster, and into how many lanes to cut a run for them.
 *
 * @param coresKnown those that are here, and those of workers that have just left
 */
public record Capacity(int coresHere, int coresKnown) {
  /** Above this much input for each core, a stand-in's double share costs more than cold caches. */
  private static final long BIG_RUN_BYTES = 64L << 20;

  /** More would even the work out little further, and the exchange grows with their square. */
  private static final int MOST_LANES_PER_HOME = 8;

  private static final int MOST_ROAMING_LANES = 1024;

  /** Returns into how many lanes to cut the partitions for so much input. */
  public int lanes(long inputBytes, int partitions) {
    boolean isBig = coresHere > 0 && inputBytes > BIG_RUN_BYTES * coresHere;
    return fewestLanes(isBig ? coresHere : coresKnown, partitions);
  }

  /** Returns as {@link #lanes}, but cuts the lanes finer for big work, within the same homes. */
  public int roamingLanes(long inputBytes, int partitions) {
    int homes = fewestLanes(coresKnown, partitions);
    long worthwhile = Math.min(MOST_LANES_PER_HOME, inputBytes / homes / BIG_RUN_BYTES);
    long each = Math.min(worthwhile, Math.min(MOST_ROAMING_LANES, partitions) / homes);
    return each > 1 ? homes * (int) each : lanes(inputBytes, partitions);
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
