package dev.deltaforge.engine.slice;

import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.store.Limits;
import dev.deltaforge.store.Store;

/** How many bytes of records fit in a run. It asks for the runner's cores only if they matter. */
public final class RunSize {
  private final Limits limits;
  private final Runner runner;
  private long bytes;

  public RunSize(Store store, Runner runner) {
    this.limits = store.limits();
    this.runner = runner;
  }

  public boolean fits(long rawBytes) {
    return rawBytes <= limits.runBytesPerCore() || rawBytes <= bytes();
  }

  long bytes() {
    if (bytes == 0) {
      bytes = limits.runBytes(runner.cores());
    }
    return bytes;
  }
}
