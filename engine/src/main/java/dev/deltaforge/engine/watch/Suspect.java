package dev.deltaforge.engine.watch;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;

/**
 * Follows a record that has allocated much. If a collection leaves the heap crowded, it holds the
 * task still, collects the whole heap, and lets the {@link Watchdog} judge. A loop of the JDK does
 * not look at the {@link Headroom}, and the first full collection that it causes may leave no room
 * at all. The watchdog, which must allocate to stop it, would then pay another for every few bytes.
 *
 * <p>Its thread allocates nothing. It always resumes the task soon, so one that holds a lock which
 * the watchdog needs causes no deadlock.
 *
 * @param crowdedBytes how much of the heap the record may fill
 * @param isUnderWay whether the task is still in that record
 * @param samples how many samples of the task the watchdog has finished
 */
record Suspect(Thread task, long crowdedBytes, BooleanSupplier isUnderWay, IntSupplier samples) {
  private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final int MOST_LOOKS = 100;

  /** The first may have begun before the collection. */
  private static final int SAMPLES = 2;

  /** A record that fills the heap needs few, and a sound one should not pay for many. */
  private static final int MOST_HOLDS = 6;

  /** Follows the record on a thread of its own, which ends with it. */
  void follow() {
    long collections = GcThrashingDetector.collections();
    Thread thread = new Thread(null, () -> followFrom(collections), "deltaforge-suspect", 0, false);
    thread.setDaemon(true);
    thread.start();
  }

  private void followFrom(long collections) {
    try {
      long seen = collections;
      for (int holds = 0; holds < MOST_HOLDS && isUnderWay.getAsBoolean(); ) {
        long now = GcThrashingDetector.collections();
        if (now != seen && Heap.usedBytes() - Headroom.bytes() > crowdedBytes) {
          now = hold();
          holds++;
        }
        seen = now;
        LockSupport.parkNanos(LOOK_NANOS);
      }
    } catch (UnsupportedOperationException | OutOfMemoryError e) {
      // Since Java 20 no thread can be suspended. The watchdog does what it can alone.
    }
  }

  /** Returns the number of collections as the task went on. */
  @SuppressWarnings({"deprecation", "removal"})
  private long hold() {
    task.suspend();
    try {
      System.gc();
      int before = samples.getAsInt();
      for (int look = 0;
          look < MOST_LOOKS && samples.getAsInt() - before < SAMPLES && isUnderWay.getAsBoolean();
          look++) {
        LockSupport.parkNanos(LOOK_NANOS);
      }
      return GcThrashingDetector.collections();
    } finally {
      task.resume();
    }
  }
}
