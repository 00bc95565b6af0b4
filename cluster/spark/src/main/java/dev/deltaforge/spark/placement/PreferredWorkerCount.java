package dev.deltaforge.spark.placement;

import dev.deltaforge.engine.cost.CostModel;
import dev.deltaforge.store.model.State;
import java.util.OptionalInt;

/**
 * Decides how many preferred workers there are. They cache the saved state and do the small runs.
 *
 * <p>For 400 GB of input and caches of 8 GiB it chooses 128, however large the cluster is. More
 * workers would add tasks, connections and files to every run, and take little work off each.
 *
 * <p>A change of the number costs every preferred worker most of its cache. So it is a power of
 * two, and it follows the size of the input, which compaction does not change. A new leader
 * therefore chooses the same number, unless the store is within a tenth of a step. Thread-safe.
 */
public final class PreferredWorkerCount {
  /** Up to this many workers, a stage's tasks can all fetch from each other cheaply. */
  public static final int FEWEST = 32;

  /**
   * Where others could use the cores, a small store has one preferred worker and one standby
   * replica.
   */
  public static final int FEWEST_IF_SHARED = 2;

  /** The number goes down only when the store is this much smaller than the step below allows. */
  private static final double MARGIN = 1.1;

  private final OptionalInt fixed;
  private final long bytesOfEach;
  private final int fewest;
  private int workers;

  /** Chooses the {@code fixed} number if there is one, and else by the size of a worker's cache. */
  public PreferredWorkerCount(OptionalInt fixed, long cacheBytes, int fewest) {
    this.fewest = fewest;
    this.fixed = fixed;
    this.bytesOfEach = Math.max(1, cacheBytes / 2);
  }

  /**
   * Returns the number of preferred workers for a store with this state. It may exceed the
   * cluster's size.
   */
  public synchronized int workersFor(State state) {
    // The input only stands in for the segments. Bodies in blob files need not be cached.
    long segments = state.bytes();
    return workersFor(
        Math.max(segments / 2, Math.min(2 * segments, CostModel.inputBytesIn(state))));
  }

  synchronized int workersFor(long storeBytes) {
    workers = Math.max(needed(storeBytes), Math.min(workers, needed(MARGIN * storeBytes)));
    return fixed.orElse(workers);
  }

  private int needed(double storeBytes) {
    int count = fewest;
    while (count < Short.MAX_VALUE && (double) count * bytesOfEach < storeBytes) {
      count *= 2;
    }
    return count;
  }
}
