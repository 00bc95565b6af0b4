package dev.deltaforge.engine.watch;

import com.sun.management.ThreadMXBean;
import dev.deltaforge.api.graph.RowCopier;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Looks at one task ten times a second. If it finds the task in the same record as before, it
 * charges that record with the CPU time and the allocation of the task's thread in between. So a
 * record is not charged for garbage collection, for copies of its rows, for waiting on a disk, or
 * for a busy machine. Since no task makes progress while the collector is {@linkplain
 * GcThrashingDetector thrashing}, the watchdog stops the task then too.
 */
final class Watchdog implements Runnable {
  static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A virtual machine that was frozen may count the whole pause as its threads' CPU time. */
  private static final long MOST_NANOS_A_SAMPLE = 5 * PERIOD_NANOS;

  /** For how many samples an unwanted task is left to stop by itself. */
  private static final int GRACE = 10;

  /** After so many stops without effect, as on a thread that reads a socket, a task is given up. */
  private static final int MOST_STOPS = 30;

  // At what share of the old generation a record that fills it is stopped. It is best stopped
  // early, before other threads starve; but in isolation a stop means blame, so it comes late.
  private static final double SHARED_HEAP_LIMIT = 0.7;
  private static final double ISOLATED_HEAP_LIMIT = 0.9;

  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  static final ScheduledThreadPoolExecutor TIMER = newTimer();

  private final TaskMonitor monitor;
  private final TaskSupervisor supervisor;
  private final double heapLimit;
  private final Thread task = Thread.currentThread();
  private int samplesUnwanted;
  private int samplesStranded;
  private final AtomicInteger samples = new AtomicInteger();
  private long suspectPosition;
  private int stops;
  private long stepsAtStop;
  private final StallDetector stall;
  private Charges charges;
  private GcThrashingDetector thrashing;

  private Watchdog(TaskMonitor monitor, TaskSupervisor supervisor, boolean isolated) {
    this.heapLimit = isolated ? ISOLATED_HEAP_LIMIT : SHARED_HEAP_LIMIT;
    this.monitor = monitor;
    this.supervisor = supervisor;
    this.stall = new StallDetector(monitor, task, supervisor.recordBudget());
  }

  /** Watches the calling thread until the result is cancelled. */
  static Future<?> start(TaskMonitor monitor, TaskSupervisor supervisor, boolean isolated) {
    return TIMER.scheduleWithFixedDelay(
        new Watchdog(monitor, supervisor, isolated),
        PERIOD_NANOS,
        PERIOD_NANOS,
        TimeUnit.NANOSECONDS);
  }

  @Override
  public void run() {
    try {
      if (monitor.reasonToStop() == null) {
        sampleCollector();
        sampleRecord();
        stopIfThrashing();
        releaseIfStranded();
        stopIfStuck();
      } else {
        monitor.markUnwanted();
        if (++samplesUnwanted > GRACE) {
          force();
        }
      }
      samples.incrementAndGet();
    } catch (OutOfMemoryError ignored) {
      // To let this through would end the watching, just when it is needed.
    }
  }

  private void force() {
    if (monitor.force(task)) {
      stops = monitor.steps() == stepsAtStop ? stops + 1 : 0;
      stepsAtStop = monitor.steps();
      if (stops > MOST_STOPS && (samplesUnwanted > 0 || monitor.stall() != null)) {
        monitor.giveUp(stall.stalled());
      }
    }
  }

  private void stopIfStuck() {
    if (!thrashing.isSuspected() && stall.isStuck(THREADS.getThreadCpuTime(task.getId()))) {
      monitor.markStuck(stall.stalled());
    }
    if (monitor.stall() != null) {
      force();
    }
  }

  /** The task may be waiting for a stopped one, which was to fill an entry of a cache, say. */
  private void releaseIfStranded() {
    boolean stranded = monitor.isTainted() && task.getState() != Thread.State.RUNNABLE;
    samplesStranded = stranded ? samplesStranded + 1 : 0;
    if (samplesStranded > GRACE) {
      monitor.stop(task);
    }
  }

  /** Begins at the first sample, so that short tasks pay nothing for it. */
  private void sampleCollector() {
    if (thrashing == null) {
      thrashing = new GcThrashingDetector();
    } else {
      thrashing.sample();
    }
  }

  /** Comes after the record's sample, which has raised its own alarm if the record is to blame. */
  private void stopIfThrashing() {
    if (thrashing.isCertain()) {
      monitor.markCrowded();
      monitor.force(task);
    }
  }

  private void sampleRecord() {
    long position = monitor.position();
    if (position % 2 == 0) {
      return;
    }
    if (charges == null || charges.position != position) {
      charges = new Charges(position, Math.min(monitor.allocatedBeforeRecord(), allocatedBytes()));
      followIfSuspect(position);
      return;
    }
    followIfSuspect(position);
    boolean flushing = monitor.isFlushing();
    charges.add(flushing);
    if (flushing) {
      return;
    }
    TaskMonitor.Alarm alarm = charges.alarm();
    // A look at the stack pauses all threads, so it waits until the record has become slow. It also
    // allocates, which would hold up the samples that are to tell whether the collector thrashes.
    boolean isSlow = charges.cpuNanos() > MOST_NANOS_A_SAMPLE && !thrashing.isSuspected();
    if (isSlow || alarm != null) {
      StackTraceElement[] stack = task.getStackTrace();
      if (ClassInitializers.areIn(stack)) {
        charges = new Charges(position, allocatedBytes());
        return;
      } else if (RowCopier.isAtWorkIn(stack) || Uncharged.isIn(stack)) {
        charges.refundSample();
        alarm = charges.alarm();
      }
    }
    if (alarm != null) {
      monitor.raise(position, alarm);
    }
    force();
  }

  private void followIfSuspect(long position) {
    if (position != suspectPosition
        && allocatedBytes() - charges.allocatedBefore > Heap.MAX_BYTES / 8) {
      suspectPosition = position;
      new Suspect(
              task,
              (long) (heapLimit * Heap.oldGenerationBytes()),
              () -> monitor.isAt(position),
              samples::get)
          .follow();
    }
  }

  private long allocatedBytes() {
    return THREADS.getThreadAllocatedBytes(task.getId());
  }

  static long allocatedByThisThread() {
    return THREADS.getCurrentThreadAllocatedBytes();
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
    private final long flushesBefore = monitor.flushes();
    private final long allocatedBefore;
    private long lastCpuNanos = THREADS.getThreadCpuTime(task.getId());
    private boolean sawRoom = Heap.liveShare() <= heapLimit;
    private long ownNanos;
    private long flushNanos;
    private long spent;

    Charges(long position, long allocatedBefore) {
      this.allocatedBefore = allocatedBefore;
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

    /** Returns why the record has to stop, or null. */
    TaskMonitor.Alarm alarm() {
      if (cpuNanos() > supervisor.recordBudget().toNanos()) {
        return TaskMonitor.Alarm.TIME;
      }
      return hasFilledHeap() ? TaskMonitor.Alarm.HEAP : null;
    }

    /** A heap that has been crowded all along says nothing about this record. */
    private boolean hasFilledHeap() {
      // The limit comes before the heap is quite full, when other threads would fail as well.
      boolean full = thrashing.isCertain() || Heap.liveShare() > heapLimit;
      sawRoom |= !full;
      // A fast record has filled the heap by its first sample. Thrashing ends the task either way.
      boolean isNews = sawRoom || thrashing.isCertain();
      return full && isNews && allocatedBytes() - allocatedBefore > Heap.MAX_BYTES / 4;
    }
  }
}
