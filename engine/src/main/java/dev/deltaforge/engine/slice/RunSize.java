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

  /** Returns whether they fit in an incremental run, which is also what a later slice is. */
  public boolean fits(long rawBytes) {
    return isTiny(rawBytes) || rawBytes <= bytes();
  }

  /** Returns whether they fit in one run on the runner for large work. */
  public boolean fitsInFull(long rawBytes) {
    return isTiny(rawBytes) || rawBytes <= bytesWith(1);
  }

  long bytes() {
    if (bytes == 0) {
      bytes = bytesWith(runner.scratchShare());
    }
    return bytes;
  }

  private boolean isTiny(long rawBytes) {
    return rawBytes <= limits.runBytesPerCore() / MOST_SHRINKING;
  }

  private long bytesWith(double shareOfScratch) {
    long most = limits.runBytes(runner.cores());
    long forScratch = (long) (runner.scratchBytes() * shareOfScratch) / SCRATCH_PER_BYTE;
    return Math.min(most, Math.max(forScratch, most / MOST_SHRINKING + 1));
  }
}
