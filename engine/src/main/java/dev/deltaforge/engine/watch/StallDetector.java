package dev.deltaforge.engine.watch;

import java.time.Duration;

/**
 * Finds out whether a task is stuck in one call of the job's code: a wait that never ends, which
 * uses no CPU time, or a loop in a reducer, which has no budget. It counts samples, so that a
 * frozen process is not stuck. Confined to the watchdog's thread.
 */
final class StallDetector {
  private static final int BUDGETS = 10;
  private static final Duration LEAST_LIMIT = Duration.ofSeconds(30);

  /** A function may compute for long on a large group, so each row adds this part of a budget. */
  private static final double BUDGETS_A_ROW = 0.001;

  /** A look at the stack pauses all threads, so it is taken once in this many samples. */
  private static final int SAMPLES_A_LOOK = 10;

  /** When any task of this process was last seen at work. */
  private static long lastBusyNanos = System.nanoTime();

  /** When any was last seen at work in a class initializer. */
  private static long lastSetUpNanos = System.nanoTime() - LEAST_LIMIT.toNanos();

  private final TaskMonitor monitor;
  private final Thread task;
  private final long budgetNanos;
  private final SetUpProgress setUp;
  private long lastSteps = -1;
  private long lastCpuNanos;
  private long samples;
  private long stalledSamples;
  private long stalledAtLook;

  StallDetector(TaskMonitor monitor, Thread task, Duration budget) {
    this.monitor = monitor;
    this.task = task;
    this.budgetNanos = budget.toNanos();
    this.setUp = new SetUpProgress(task);
  }

  /** Takes a sample, and returns whether the task has now stood still for too long. */
  boolean isStuck(long cpuNanos) {
    long steps = monitor.steps();
    if (steps == 0) {
      return false;
    }
    boolean computes = cpuNanos - lastCpuNanos > Watchdog.PERIOD_NANOS / 50;
    boolean moved = steps != lastSteps;
    lastCpuNanos = cpuNanos;
    lastSteps = steps;
    samples = moved ? 0 : samples + 1;
    boolean looks = !moved && samples % SAMPLES_A_LOOK == 0;
    boolean setsUp = looks && ClassInitializers.areIn(task.getStackTrace()) && setUp.wasAtWork();
    lastSetUpNanos = setsUp ? System.nanoTime() : lastSetUpNanos;
    // The engine's own waits, as for a storage or a costly map, have their own deadlines.
    if (moved || (looks && !JobFrames.isInJob(task))) {
      stalledSamples = 0;
      lastBusyNanos = moved || setsUp ? System.nanoTime() : lastBusyNanos;
    } else if (setsUp) {
      stalledSamples = stalledAtLook + SAMPLES_A_LOOK / SetUpProgress.PATIENCE;
      lastBusyNanos = System.nanoTime();
    } else if (computes) {
      stalledSamples++;
      lastBusyNanos = System.nanoTime();
    } else if (System.nanoTime() - lastBusyNanos > 2 * SAMPLES_A_LOOK * Watchdog.PERIOD_NANOS) {
      // Until then it may be waiting for another task, which holds a lock or loads a model.
      stalledSamples++;
    }
    stalledAtLook = moved || looks ? stalledSamples : stalledAtLook;
    double limit = limitNanos(budgetNanos);
    return stalled().toNanos() > limit + monitor.stepsInKey() * BUDGETS_A_ROW * budgetNanos;
  }

  /** Returns how long one call of the job's code may take. */
  static double limitNanos(long budgetNanos) {
    return Math.max(LEAST_LIMIT.toNanos(), (double) BUDGETS * budgetNanos);
  }

  static boolean isAnySettingUp() {
    return System.nanoTime() - lastSetUpNanos < 2 * SAMPLES_A_LOOK * Watchdog.PERIOD_NANOS;
  }

  Duration stalled() {
    return Duration.ofNanos(stalledSamples * Watchdog.PERIOD_NANOS);
  }
}
