package dev.deltaforge.engine.watch;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Looks at one task ten times a second. If it finds the task in the same record as before, it
 * charges that record with the CPU time and the allocation of the task's thread in between. So a
 * record is not charged for garbage collection, for waiting on a disk, or for a busy machine.
 */
final class Watchdog implements Runnable {
  private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A virtual machine that was frozen may count the whole pause as its threads' CPU time. */
  private static final long MOST_NANOS_A_SAMPLE = 5 * PERIOD_NANOS;

  /** For how many samples an unwanted task is left to stop by itself. */
  private static final int GRACE = 10;

  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final ScheduledThreadPoolExecutor TIMER = newTimer();

  private final TaskWatch watch;
  private final Supervision supervision;
  private final double heapLimit;
  private final Thread task = Thread.currentThread();
  private int samplesUnwanted;
  private int samplesStranded;
  private Charges charges;

  private Watchdog(TaskWatch watch, Supervision supervision, double heapLimit) {
    this.heapLimit = heapLimit;
    this.watch = watch;
    this.supervision = supervision;
  }

  /** Watches the calling thread until the result is cancelled. */
  static Future<?> start(TaskWatch watch, Supervision supervision, double heapLimit) {
    return TIMER.scheduleWithFixedDelay(
        new Watchdog(watch, supervision, heapLimit),
        PERIOD_NANOS,
        PERIOD_NANOS,
        TimeUnit.NANOSECONDS);
  }

  @Override
  public void run() {
    try {
      if (isWanted()) {
        sampleRecord();
        releaseIfStranded();
      } else {
        watch.markUnwanted();
        if (++samplesUnwanted > GRACE) {
          watch.force(task);
        }
      }
    } catch (OutOfMemoryError ignored) {
      // To let this through would end the watching, just when it is needed.
    }
  }

  private boolean isWanted() {
    try {
      supervision.checkWanted().run();
      return true;
    } catch (RuntimeException unwanted) {
      return false;
    }
  }

  /** The task may be waiting for a stopped one, which was to fill an entry of a cache, say. */
  private void releaseIfStranded() {
    boolean stranded = watch.isTainted() && task.getState() != Thread.State.RUNNABLE;
    samplesStranded = stranded ? samplesStranded + 1 : 0;
    if (samplesStranded > GRACE) {
      watch.stop(task);
    }
  }

  private void sampleRecord() {
    long position = watch.position();
    if (position % 2 == 0) {
      return;
    }
    if (charges == null || charges.position != position) {
      charges = new Charges(position);
      return;
    }
    boolean flushing = watch.isFlushing();
    charges.add(flushing);
    if (flushing) {
      return;
    }
    // A look at the stack pauses all threads, so it waits until the record has become slow.
    if (charges.cpuNanos() > MOST_NANOS_A_SAMPLE && ClassInitializers.areIn(task.getStackTrace())) {
      charges = null;
      return;
    }
    if (charges.cpuNanos() > supervision.recordBudget().toNanos()) {
      watch.raise(position, TaskWatch.Alarm.TIME);
    } else if (charges.hasFilledHeap()) {
      // Before the heap is quite full, when the process's other threads would fail as well.
      watch.raise(position, TaskWatch.Alarm.HEAP);
    }
    watch.force(task);
  }

  private static ScheduledThreadPoolExecutor newTimer() {
    ScheduledThreadPoolExecutor timer =
        new ScheduledThreadPoolExecutor(
            1,
            work -> {
              Thread thread = new Thread(work, "deltaforge-watchdog");
              thread.setDaemon(true);
              thread.setContextClassLoader(Watchdog.class.getClassLoader());
              return thread;
            });
    timer.setRemoveOnCancelPolicy(true);
    return timer;
  }

  /** What one record has cost since it was first seen. */
  private final class Charges {
    private final long position;
    private final long flushesBefore = watch.flushes();
    private final long allocatedBefore = THREADS.getThreadAllocatedBytes(task.getId());
    private long lastCpuNanos = THREADS.getThreadCpuTime(task.getId());
    private boolean sawRoom = Heap.liveShare() <= heapLimit;
    private long ownNanos;
    private long flushNanos;

    Charges(long position) {
      this.position = position;
    }

    void add(boolean flushing) {
      long now = THREADS.getThreadCpuTime(task.getId());
      long spent = Math.min(now - lastCpuNanos, MOST_NANOS_A_SAMPLE);
      lastCpuNanos = now;
      ownNanos += flushing ? 0 : spent;
      flushNanos += flushing ? spent : 0;
    }

    /** Flushes count only against a record that has filled the buffer by itself. */
    long cpuNanos() {
      return ownNanos + (watch.flushes() - flushesBefore > 2 ? flushNanos : 0);
    }

    /** A heap that has been crowded all along says nothing about this record. */
    boolean hasFilledHeap() {
      boolean full = Heap.liveShare() > heapLimit;
      sawRoom |= !full;
      long allocated = THREADS.getThreadAllocatedBytes(task.getId()) - allocatedBefore;
      return full && sawRoom && allocated > Heap.MAX_BYTES / 4;
    }
  }
}
