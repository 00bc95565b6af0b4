package dev.deltaforge.engine.watch;

import dev.deltaforge.store.io.Daemons;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Finds out whether the process does little but collect garbage. That need not end in an {@link
 * OutOfMemoryError}: the parallel collector may stop all threads for every few allocations, for
 * ever.
 *
 * <p>Long pauses alone do not show it. A job that holds a large model, or calls {@link System#gc},
 * may be paused nine tenths of the time and still finish. So the collections must also leave eden
 * full. It counts samples, so that the one long pause of a frozen machine counts once, and it
 * allocates little, since each allocation may cost a full collection.
 */
final class GcThrashingDetector {
  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final double SHARE_OF_TIME = 0.9;
  private static final double SHARE_OF_EDEN = 0.98;
  private static final int SAMPLES = 4;
  private static final long LONGEST_SLEEP_MILLIS = 60_000;

  private final ReferenceQueue<Object> collected = new ReferenceQueue<>();

  private final GarbageCollectorMXBean[] collectors =
      ManagementFactory.getGarbageCollectorMXBeans().toArray(GarbageCollectorMXBean[]::new);

  /** This is null under a collector that has none, such as ZGC. */
  private final MemoryPoolMXBean eden =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getName().contains("Eden"))
          .findFirst()
          .orElse(null);

  private GcThrashingDetector() {}

  /** Starts a thread that runs the action once thrashing is certain. */
  static void start(Runnable action) {
    Daemons.start("deltaforge-heap", () -> new GcThrashingDetector().watch(action));
  }

  private void watch(Runnable action) {
    for (int evidence = 0; evidence < SAMPLES; ) {
      long start = System.nanoTime();
      long pausedBefore = pausedNanos();
      LockSupport.parkNanos(PERIOD_NANOS);
      long paused = pausedNanos() - pausedBefore;
      boolean isPaused = paused > SHARE_OF_TIME * (System.nanoTime() - start);
      evidence = isPaused && edenStaysFull() ? evidence + 1 : Math.max(evidence - 1, 0);
      if (paused == 0 && evidence == 0) {
        awaitCollection();
      }
    }
    action.run();
  }

  /** To wake each second would be a third of what an idle server costs. */
  private void awaitCollection() {
    try {
      var garbage = new WeakReference<>(new Object(), collected);
      collected.remove(LONGEST_SLEEP_MILLIS);
      Reference.reachabilityFence(garbage);
    } catch (InterruptedException | OutOfMemoryError ignored) {
      // It only takes its next sample sooner.
    }
  }

  private boolean edenStaysFull() {
    try {
      MemoryUsage after = eden == null ? null : eden.getCollectionUsage();
      return after != null && after.getUsed() > SHARE_OF_EDEN * after.getCommitted();
    } catch (OutOfMemoryError full) {
      return true;
    }
  }

  private long pausedNanos() {
    long millis = 0;
    for (GarbageCollectorMXBean collector : collectors) {
      millis += collector.getCollectionTime();
    }
    return TimeUnit.MILLISECONDS.toNanos(millis);
  }
}
