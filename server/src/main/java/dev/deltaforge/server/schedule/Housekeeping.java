package dev.deltaforge.server.schedule;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor.DiscardPolicy;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Merges and cleans up in the quiet after a run, on a thread of its own. A stream of batches may
 * leave no quiet: then runs do the merges that are overdue, and clean-up goes on beside them.
 */
final class Housekeeping implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Housekeeping.class);

  /**
   * Merging starts after the last run's time divided by this. A run that follows at once has to
   * abandon the merge, which takes longer where runs do.
   */
  private static final int RUN_TIME_TO_QUIET = 8;

  private static final Duration LONGEST_QUIET_TO_MERGE = Duration.ofMillis(200);

  private static final Duration QUIET_TO_CLEAN = Duration.ofSeconds(1);
  private static final Duration CLEANING_OVERDUE = Duration.ofSeconds(30);

  /** Pins lapse and uploads are abandoned even while nothing is published. */
  private static final Duration IDLE_CLEANING = Duration.ofMinutes(10);

  private final Work work;
  private final ScheduledThreadPoolExecutor thread =
      new ScheduledThreadPoolExecutor(1, Threads.named("upkeep"), new DiscardPolicy());
  private final AtomicLong runs = new AtomicLong();
  private volatile long startedNanos;
  private long cleanedNanos = System.nanoTime();

  Housekeeping(Work work) {
    this.work = work;
    thread.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    long idle = IDLE_CLEANING.toMillis();
    thread.scheduleWithFixedDelay(this::clean, idle, idle, MILLISECONDS);
  }

  void runStarted() {
    runs.incrementAndGet();
    startedNanos = System.nanoTime();
  }

  void mergeSoon() {
    long run = runs.get();
    long quiet = (System.nanoTime() - startedNanos) / RUN_TIME_TO_QUIET;
    thread.schedule(
        () -> mergeIfLast(run), Math.min(quiet, LONGEST_QUIET_TO_MERGE.toNanos()), NANOSECONDS);
  }

  /** A run that failed needs this most: the disk may be full of what has expired since. */
  void cleanSoon() {
    long run = runs.get();
    thread.schedule(() -> cleanIfLastOrOverdue(run), QUIET_TO_CLEAN.toMillis(), MILLISECONDS);
  }

  @Override
  public void close() {
    thread.shutdown();
  }

  private void mergeIfLast(long run) {
    if (runs.get() == run) {
      attempt("Merging", work::merge);
    }
  }

  private void cleanIfLastOrOverdue(long run) {
    if (runs.get() == run || System.nanoTime() - cleanedNanos >= CLEANING_OVERDUE.toNanos()) {
      clean();
    }
  }

  private void clean() {
    attempt("Clean-up", work::clean);
    cleanedNanos = System.nanoTime();
  }

  private void attempt(String name, Runnable chore) {
    try {
      chore.run();
    } catch (Throwable e) {
      if (!thread.isShutdown()) {
        LOG.warn("{} failed, and will be tried again: {}", name, e.toString());
      }
    }
  }
}
