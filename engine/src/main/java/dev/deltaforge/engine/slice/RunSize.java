package dev.deltaforge.engine.slice;

import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.store.Limits;
import dev.deltaforge.store.Store;

/** How many bytes of records fit in a run. It asks the runner only if that may matter. */
public final class RunSize {
  /** A build of small pages shuffles about three times their bytes. */
  private static final int SCRATCH_PER_BYTE = 4;

  /** One nearly full disk must not cut a run into thousands of slices. */
  private static final int MOST_SHRINKING = 64;

  private final Limits limits;
  private final Runner runner;
  private long bytes;

  public RunSize(Store store, Runner runner) {
    this.limits = store.limits();
    this.runner = runner;
  }

  /** Returns how many bytes the scratch disks alone allow. */
  private long bytesForScratch() {
    long least = limits.runBytes(runner.cores()) / MOST_SHRINKING + 1;
    return Math.max(runner.scratchBytes() / SCRATCH_PER_BYTE, least);
  }

  public boolean fits(long rawBytes) {
    return rawBytes <= limits.runBytesPerCore() / MOST_SHRINKING || rawBytes <= bytes();
  }

  long bytes() {
    if (bytes == 0) {
      bytes = Math.min(limits.runBytes(runner.cores()), bytesForScratch());
    }
    return bytes;
  }
}
