package dev.deltaforge.engine.watch;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/**
 * What the job's own threads still do for tasks that a lack of memory has ended. It holds heap, so
 * a task that runs beside it is not alone.
 */
final class StrayWork {
  /** Some threads never leave the job's code. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(10);

  private static final AtomicBoolean MAY_EXIST = new AtomicBoolean();

  private StrayWork() {}

  static void expect() {
    MAY_EXIST.set(true);
  }

  /** Call it while no task runs. */
  static void awaitEnd(Runnable checkWanted) {
    if (!MAY_EXIST.getAndSet(false)) {
      return;
    }
    long start = System.nanoTime();
    while (System.nanoTime() - start < LONGEST_WAIT.toNanos()
        && !Thread.currentThread().isInterrupted()
        && JobPools.threads().stream().anyMatch(JobFrames::runsOnlyTheJob)) {
      checkWanted.run();
      LockSupport.parkNanos(Watchdog.PERIOD_NANOS);
    }
  }
}
