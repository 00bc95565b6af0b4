package dev.deltaforge.engine.watch;

import dev.deltaforge.api.graph.RowCopier;
import dev.deltaforge.store.io.Daemons;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Looks at one task ten times a second. If it finds the task in the same record as before, it
 * charges that record with the CPU time of the task's thread in between. So a record is not charged
 * for garbage collection, for copies of its rows, for waiting on a disk, or for a busy machine.
 *
 * <p>A task that is to stop is interrupted, and ends at its next call into the engine. If it makes
 * none, it is given up.
 */
final class Watchdog implements Runnable {
  static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A virtual machine that was frozen may count the whole pause as its threads' CPU time. */
  private static final long MOST_NANOS_A_SAMPLE = 5 * PERIOD_NANOS;

  /** For how many samples an unwanted task is left to stop by itself. */
  private static final int GRACE = 10;

  /** After so many interrupts without effect, a task is given up. */
  private static final int MOST_INTERRUPTS = 10;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  static final ScheduledThreadPoolExecutor TIMER = Daemons.timer("deltaforge-watchdog");

  private final TaskMonitor monitor;
  private final TaskSupervisor supervisor;
  private final Thread task = Thread.currentThread();
  private final StallDetector stall;
  private int samplesUnwanted;
  private int samplesSuperseded;
  private int samplesStranded;
  private int interrupts;
  private long stepsAtInterrupt;
  private Charges charges;

  private Watchdog(TaskMonitor monitor, TaskSupervisor supervisor) {
    this.monitor = monitor;
    this.supervisor = supervisor;
    this.stall = new StallDetector(monitor, task, supervisor.recordBudget());
  }

  /** Watches the calling thread until the result is cancelled. */
  static Future<?> start(TaskMonitor monitor, TaskSupervisor supervisor) {
    return TIMER.scheduleWithFixedDelay(
        new Watchdog(monitor, supervisor), PERIOD_NANOS, PERIOD_NANOS, TimeUnit.NANOSECONDS);
  }

  @Override
  public void run() {
    try {
      if (mustStop() && monitor.interrupt(task)) {
        interrupts = monitor.steps() == stepsAtInterrupt ? interrupts + 1 : 0;
        stepsAtInterrupt = monitor.steps();
        if (interrupts > MOST_INTERRUPTS) {
          monitor.giveUp();
        }
      }
    } catch (OutOfMemoryError ignored) {
      // To let this through would end the watching, just when it is needed.
    }
  }

  private boolean mustStop() {
    RuntimeException reason = monitor.reasonToStop();
    if (reason instanceof SupersededException && mayFinishItsCall()) {
      monitor.markUnwanted(/* isOverdue= */ false);
    } else if (reason != null) {
      monitor.markUnwanted(/* isOverdue= */ ++samplesUnwanted > GRACE);
      return samplesUnwanted > GRACE;
    }
    chargeRecord();
    if (stall.isStuck(THREADS.getThreadCpuTime(task.getId()))) {
      monitor.markStuck(stall.stalled());
    }

    // It may be waiting for a task that was cut short, which was to fill an entry of a cache, say.
    boolean stranded = monitor.isTainted() && task.getState() != Thread.State.RUNNABLE;
    samplesStranded = stranded ? samplesStranded + 1 : 0;
    return monitor.isAlarmed() || samplesStranded > GRACE;
  }

  /** It has a record's budget after the job's set-up, which may be another task's work. */
  private boolean mayFinishItsCall() {
    samplesSuperseded = StallDetector.isAnySettingUp() ? 0 : samplesSuperseded + 1;
    return samplesSuperseded * PERIOD_NANOS <= supervisor.recordBudget().toNanos();
  }

  private void chargeRecord() {
    long position = monitor.position();
    if (position % 2 == 0) {
      return;
    } else if (charges == null || charges.position != position) {
      charges = new Charges(position);
      return;
    }

    boolean flushing = monitor.isFlushing();
    charges.add(flushing);
    long budgetNanos = supervisor.recordBudget().toNanos();
    // A look at the stack pauses all threads, so it waits until the record has become slow.
    if (flushing || charges.cpuNanos() <= Math.min(MOST_NANOS_A_SAMPLE, budgetNanos)) {
      return;
    }

    StackTraceElement[] stack = task.getStackTrace();
    if (ClassInitializers.areIn(stack)) {
      charges = new Charges(position);
    } else if (RowCopier.isAtWorkIn(stack) || Uncharged.isIn(stack)) {
      charges.refundSample();
    }
    if (charges.cpuNanos() > budgetNanos) {
      monitor.markOverBudget(position);
    }
  }

  /** What one record has cost since it was first seen. */
  private final class Charges {
    private final long position;
    private final long flushesBefore = monitor.flushes();
    private long lastCpuNanos = THREADS.getThreadCpuTime(task.getId());
    private long ownNanos;
    private long flushNanos;
    private long spent;

    Charges(long position) {
      this.position = position;
    }

    void add(boolean flushing) {
      long now = THREADS.getThreadCpuTime(task.getId());
      spent = Math.min(now - lastCpuNanos, MOST_NANOS_A_SAMPLE);
      lastCpuNanos = now;
      ownNanos += flushing ? 0 : spent;
      flushNanos += flushing ? spent : 0;
    }

    void refundSample() {
      ownNanos -= spent;
    }

    /** Flushes count only against a record that has filled the buffer by itself. */
    long cpuNanos() {
      return ownNanos + (monitor.flushes() - flushesBefore > 2 ? flushNanos : 0);
    }
  }
}
