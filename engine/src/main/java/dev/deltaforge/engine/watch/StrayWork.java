package dev.deltaforge.engine.watch;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/**
 * What the job's own threads still do for tasks that a lack of memory has ended. It holds heap, so
 * a task that runs beside it is not alone.
 */
final class StrayWork {
  /** Some threads never leave the job's code, so they are awaited only while one computes. */
  private static final long QUIET_NANOS = Duration.ofSeconds(10).toNanos();

  /** A thread that only wakes now and then needs longer than that to use this much CPU time. */
  private static final long LEAST_WORK_NANOS = QUIET_NANOS / 50;

  private static final AtomicBoolean MAY_EXIST = new AtomicBoolean();

  /** These have outlasted any sound record's work, and prolong no later wait. */
  private static final Set<Thread> ENDLESS =
      Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

  private StrayWork() {}

  static void expect() {
    MAY_EXIST.set(true);
  }

  /** Call it while no task runs. It waits at most as long as a task may wait for such a thread. */
  static void awaitEnd(Duration recordBudget, Runnable checkWanted) {
    if (!MAY_EXIST.getAndSet(false)) {
      return;
    }
    Map<Thread, Long> cpuNanos = new HashMap<>();
    long start = System.nanoTime();
    long lastWork = start;
    while (System.nanoTime() - lastWork < QUIET_NANOS && !Thread.currentThread().isInterrupted()) {
      List<Thread> strays = JobPools.threads().stream().filter(JobFrames::runsOnlyTheJob).toList();
      if (strays.isEmpty()) {
        return;
      } else if (System.nanoTime() - start > StallDetector.limitNanos(recordBudget.toNanos())) {
        ENDLESS.addAll(strays);
        return;
      }
      for (Thread stray : strays) {
        long used = ManagementFactory.getThreadMXBean().getThreadCpuTime(stray.getId());
        if (used - cpuNanos.computeIfAbsent(stray, first -> used) > LEAST_WORK_NANOS
            && !ENDLESS.contains(stray)) {
          cpuNanos.put(stray, used);
          lastWork = System.nanoTime();
        }
      }
      checkWanted.run();
      LockSupport.parkNanos(Watchdog.PERIOD_NANOS);
    }
  }
}
