package dev.deltaforge.engine.run;

/**
 * Adds up the time that the thread which made it spends in some calls. Other threads, such as those
 * that read ahead, may use it and are not counted.
 */
final class StoreClock {
  private final Thread owner = Thread.currentThread();
  private long nanos;

  void addSince(long startNanos) {
    if (Thread.currentThread().equals(owner)) {
      nanos += System.nanoTime() - startNanos;
    }
  }

  long nanos() {
    return nanos;
  }
}
