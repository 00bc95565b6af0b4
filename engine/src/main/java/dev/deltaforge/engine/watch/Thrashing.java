package dev.deltaforge.engine.watch;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;

/**
 * Finds out whether the process does little but collect garbage. That need not end in an {@link
 * OutOfMemoryError}, nor fill the old generation: if an array in the young one is too large to move
 * there, the parallel collector stops all threads for every few allocations, for ever.
 *
 * <p>It counts samples and does not add up time, so that one long pause, as of a machine that was
 * frozen, counts once. It allocates nothing, since each allocation may cost a full collection.
 */
final class Thrashing {
  private static final double SHARE_OF_TIME = 0.9;
  private static final int SAMPLES = 10;

  /** The "cycles" of ZGC and Shenandoah run beside the other threads, and are no pauses. */
  private static final GarbageCollectorMXBean[] COLLECTORS =
      ManagementFactory.getGarbageCollectorMXBeans().stream()
          .filter(collector -> !collector.getName().endsWith("Cycles"))
          .toArray(GarbageCollectorMXBean[]::new);

  private long lastNanos = System.nanoTime();
  private long lastPausedNanos = pausedNanos();
  private boolean suspected;

  /** Rises with each sample that is suspect, and falls with each other one. */
  private int evidence;

  void sample() {
    long paused = pausedNanos();
    long now = System.nanoTime();
    // Collections that somebody asks for are no sign that memory is short.
    suspected =
        paused - lastPausedNanos > SHARE_OF_TIME * (now - lastNanos)
            && Heap.usedBytes() > Heap.MAX_BYTES / 2;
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

  private static long pausedNanos() {
    long millis = 0;
    for (GarbageCollectorMXBean collector : COLLECTORS) {
      millis += collector.getCollectionTime();
    }
    return TimeUnit.MILLISECONDS.toNanos(millis);
  }
}
