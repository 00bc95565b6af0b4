package dev.deltaforge.engine.watch;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.util.concurrent.TimeUnit;

/**
 * Finds out whether the process does little but collect garbage. That need not end in an {@link
 * OutOfMemoryError}, nor fill the old generation: if an array in the young one is too large to move
 * there, the parallel collector stops all threads for every few allocations, for ever.
 *
 * <p>Long pauses alone do not show it. A job that holds a large model, or calls {@link System#gc},
 * may be paused nine tenths of the time and still finish. So the collections must also leave eden
 * full, with no room to allocate in.
 *
 * <p>It counts samples and does not add up time, so that one long pause, as of a machine that was
 * frozen, counts once. It allocates little, since each allocation may cost a full collection.
 */
final class GcThrashingDetector {
  private static final double SHARE_OF_TIME = 0.9;
  private static final double SHARE_OF_EDEN = 0.98;
  private static final int SAMPLES = 10;

  private static final GarbageCollectorMXBean[] COLLECTORS =
      ManagementFactory.getGarbageCollectorMXBeans().toArray(GarbageCollectorMXBean[]::new);

  /** This is null under a collector that has none, such as ZGC. */
  private static final MemoryPoolMXBean EDEN =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getName().contains("Eden"))
          .findFirst()
          .orElse(null);

  private long lastNanos = System.nanoTime();
  private long lastPausedNanos = pausedNanos();
  private boolean suspected;

  /** Rises with each sample that is suspect, and falls with each other one. */
  private int evidence;

  void sample() {
    long paused = pausedNanos();
    long now = System.nanoTime();
    suspected = paused - lastPausedNanos > SHARE_OF_TIME * (now - lastNanos) && edenStaysFull();
    evidence = suspected ? Math.min(evidence + 1, SAMPLES) : Math.max(evidence - 1, 0);
    lastPausedNanos = paused;
    lastNanos = now;
  }

  /** Returns whether the time since the sample before went to the collector. */
  boolean isSuspected() {
    return suspected;
  }

  boolean isCertain() {
    return evidence == SAMPLES;
  }

  /** Returns how many collections of any kind there have been, and allocates nothing. */
  static long collections() {
    long count = 0;
    for (GarbageCollectorMXBean collector : COLLECTORS) {
      count += collector.getCollectionCount();
    }
    return count;
  }

  private static boolean edenStaysFull() {
    MemoryUsage collected = EDEN == null ? null : EDEN.getCollectionUsage();
    return collected != null && collected.getUsed() > SHARE_OF_EDEN * collected.getCommitted();
  }

  private static long pausedNanos() {
    long millis = 0;
    for (GarbageCollectorMXBean collector : COLLECTORS) {
      millis += collector.getCollectionTime();
    }
    return TimeUnit.MILLISECONDS.toNanos(millis);
  }
}
