package dev.deltaforge.engine.watch;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.TimeUnit;

/**
 * Tells whether a job's set-up, in {@code define} or a static initializer, is at work. It may be
 * loading a model, also on other threads, or be in a deadlock. Confined to the watchdog's thread.
 */
final class SetUpProgress {
  /** Set-up gets so many times as long while it is at work. A loop still has to end. */
  static final int PATIENCE = 10;

  /** Idle pools and clients wake now and then, and use less than this in a second. */
  private static final long LEAST_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final Thread thread;
  private long ownNanos;
  private long helpersNanos;

  SetUpProgress(Thread thread) {
    this.thread = thread;
  }

  /** Returns whether it has been since the last call, which is to be about a second ago. */
  boolean wasAtWork() {
    long own = cpuNanosOf(thread);
    // A thread that was given up may loop for ever, but its classes are tainted.
    long helpers =
        JobPools.threads().stream()
            .filter(
                it ->
                    it instanceof ForkJoinWorkerThread
                        || (it.getContextClassLoader() instanceof JobClasses classes
                            && !classes.isTainted()))
            .mapToLong(SetUpProgress::cpuNanosOf)
            .sum();
    // The sum falls when a helper ends.
    boolean hasMoved = own != ownNanos || Math.abs(helpers - helpersNanos) > LEAST_NANOS;
    ownNanos = own;
    helpersNanos = helpers;
    return hasMoved;
  }

  private static long cpuNanosOf(Thread thread) {
    return THREADS.getThreadCpuTime(thread.getId());
  }
}
