package dev.deltaforge.engine;

import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.store.Limits;
import dev.deltaforge.store.Store;

/** How many bytes of records fit in a run. It asks for the runner's cores only if they matter. */
final class RunSize {
  private final Limits limits;
  private final Runner runner;
  private long bytes;

  RunSize(Store store, Runner runner) {
    this.limits = store.limits();
    this.runner = runner;
  }

  boolean fits(long rawBytes) {
    return rawBytes <= limits.runBytesPerCore() || rawBytes <= bytes();
  }

  long bytes() {
    if (bytes == 0) {
      bytes = limits.runBytes(runner.cores());
    }
    return bytes;
  }
}
