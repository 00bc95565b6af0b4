package dev.deltaforge.server.schedule;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.deltaforge.store.io.Daemons;
import java.time.Duration;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor.DiscardPolicy;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compacts and cleans up in the idle time after a run, on a thread of its own. A stream of batches
 * may leave no idle time: then runs do the compactions that are overdue, and clean-up goes on
 * beside them.
 */
final class Maintenance implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Maintenance.class);

  /**
   * Compaction starts after the last run's time divided by this. A run that follows at once has to
   * abandon the compaction, which takes longer where runs do.
   */
  private static final int RUN_TIME_TO_QUIET = 8;

  private static final Duration LONGEST_QUIET_TO_COMPACT = Duration.ofMillis(200);

  private static final Duration QUIET_TO_CLEAN = Duration.ofSeconds(1);
  private static final Duration CLEANING_OVERDUE = Duration.ofSeconds(30);

  /** Pins lapse and uploads are abandoned even while nothing is published. */
  private static final Duration IDLE_CLEANING = Duration.ofMinutes(10);

  private final LeaderWork work;
  private final ScheduledThreadPoolExecutor thread =
      new ScheduledThreadPoolExecutor(1, Daemons.named("maintenance"), new DiscardPolicy());
  private final AtomicLong runs = new AtomicLong();
  private volatile long startedNanos;
  private long cleanedNanos = System.nanoTime();

  Maintenance(LeaderWork work) {
    this.work = work;
    thread.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    long idle = IDLE_CLEANING.toMillis();
    thread.scheduleWithFixedDelay(this::clean, idle, idle, MILLISECONDS);
  }

  void runStarted() {
    runs.incrementAndGet();
    startedNanos = System.nanoTime();
  }

  void compactSoon() {
    long run = runs.get();
    long quiet = (System.nanoTime() - startedNanos) / RUN_TIME_TO_QUIET;
    thread.schedule(
        () -> compactIfLast(run), Math.min(quiet, LONGEST_QUIET_TO_COMPACT.toNanos()), NANOSECONDS);
  }

  /** A run that failed needs this most: the disk may be full of what has expired since. */
  void cleanSoon() {
    long run = runs.get();
    thread.schedule(() -> cleanIfLastOrOverdue(run), QUIET_TO_CLEAN.toMillis(), MILLISECONDS);
  }

  /** Clean-up waits for this task, which would take the files that it deletes for damaged. */
  void betweenCleanUps(Runnable task) {
    thread.execute(task);
  }

  @Override
  public void close() {
    thread.shutdown();
  }

  private void compactIfLast(long run) {
    if (runs.get() == run) {
      attempt("Compaction", work::compact);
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

  private void attempt(String name, Runnable task) {
    try {
      task.run();
    } catch (Throwable e) {
      if (!thread.isShutdown()) {
        LOG.warn("{} failed, and will be tried again: {}", name, e.toString());
      }
    }
  }
}
