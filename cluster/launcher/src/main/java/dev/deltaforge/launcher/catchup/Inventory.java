package dev.deltaforge.launcher.catchup;

import java.util.Arrays;
import java.util.List;

/**
 * What is on one daemon's disk. Files are named by their path within its data folder.
 *
 * @param identity tells one file system from another; empty if the disk does not say
 * @param promised the epoch below which the daemon has promised to refuse leaders
 * @param progress grows with the history, first number first; empty on a blank disk. While the
 *     daemon only appends, only the last number changes
 * @param head files that make sense only together, in the order in which to copy them
 * @param settled files that never change, and are the same on every peer that has them
 */
public record Inventory(
    String identity, long promised, long[] progress, List<String> head, List<String> settled) {

  static final Inventory BLANK = new Inventory("", 0, new long[0], List.of(), List.of());

  public boolean blank() {
    return progress.length == 0;
  }

  /** Returns whether anything was ever recorded on the disk after it was formatted. */
  public boolean used() {
    return !blank() && progress[progress.length - 1] > 0;
  }

  int compareProgress(Inventory other) {
    return Arrays.compare(progress, other.progress);
  }

  /** Returns whether the daemon can have done nothing but append since {@code earlier}. */
  boolean continues(Inventory earlier) {
    int differs = Arrays.mismatch(progress, earlier.progress);
    return differs < 0 || (differs == progress.length - 1 && compareProgress(earlier) > 0);
  }
}
