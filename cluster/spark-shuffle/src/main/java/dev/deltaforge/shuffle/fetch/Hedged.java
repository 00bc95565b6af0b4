package dev.deltaforge.shuffle.fetch;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Hedges one transfer: starts the next attempt whenever those before it have failed or stalled.
 *
 * <p>Invariant: at most one attempt wins, and what the others fetch is discarded, so no block is
 * read twice. While bytes are moving, no more than two attempts run. More would only add to the
 * load of a holder that is already slow.
 *
 * <p>Silence on one link suggests that the link is missing. Silence on all of them suggests that
 * the network is busy or this machine is stalled, and hedges would add to that. So an executor's
 * transfers share a few permits to hedge early, and each further hedge of one transfer waits
 * longer.
 *
 * <p>One thread runs an instance, once.
 */
final class Hedged {
  private static final Duration POLL = Duration.ofMillis(100);

  /**
   * How long the newest attempt runs before the next one joins it.
   *
   * @param slow how long a transfer of this size takes before it counts as slow
   * @param silent the longest wait, even without a permit, while no bytes are moving for any
   *     attempt
   */
  record Delays(Duration slow, Duration silent) {
    /** Doubles with each running attempt after the second. */
    Duration slowWith(int runningAttempts) {
      return slow.multipliedBy(1L << Math.max(0, runningAttempts - 2));
    }
  }

  /** How an attempt ended: with a download or with a failure. */
  record End(Attempt attempt, Download download, Exception failure) {}

  private final Executor threads;
  private final Delays delays;
  private final Semaphore permits;
  private final BlockingQueue<End> ends = new LinkedBlockingQueue<>();
  private final List<Attempt> running = new ArrayList<>();
  private final List<End> failures = new ArrayList<>();
  private long lastStartNanos;
  private boolean hasPermit;
  private volatile boolean over;

  Hedged(Executor threads, Delays delays, Semaphore permits) {
    this.permits = permits;
    this.threads = threads;
    this.delays = delays;
  }

  /**
   * Returns the winner, or nothing once all attempts have failed or none is {@code wanted} any
   * more.
   */
  Optional<End> run(List<? extends Attempt> attempts, BooleanSupplier wanted)
      throws InterruptedException {
    Queue<Attempt> waiting = new ArrayDeque<>(attempts);
    boolean justFailed = false;
    try {
      while (wanted.getAsBoolean() && !(waiting.isEmpty() && running.isEmpty())) {
        if (!waiting.isEmpty() && (running.isEmpty() || isTimeToHedge(justFailed))) {
          start(waiting.remove());
        }
        End end = ends.poll(POLL.toMillis(), TimeUnit.MILLISECONDS);
        justFailed = end != null;
        if (end != null) {
          if (end.failure() == null) {
            return Optional.of(end);
          }
          running.remove(end.attempt());
          failures.add(end);
        }
      }
      return Optional.empty();
    } finally {
      over = true;
      if (hasPermit) {
        permits.release();
      }
      discardLosers();
    }
  }

  List<End> failures() {
    return failures;
  }

  private boolean isTimeToHedge(boolean justFailed) {
    long waited = System.nanoTime() - lastStartNanos;
    boolean isOverdue = justFailed || waited >= delays.silent().toNanos();
    if (!isOverdue && waited < delays.slowWith(running.size()).toNanos()) {
      return false;
    }
    if (running.stream().anyMatch(Attempt::isMoving)) {
      return running.size() < 2 && waited > delays.slow().toNanos();
    }
    if (!isOverdue && !hasPermit) {
      hasPermit = permits.tryAcquire();
    }
    return isOverdue || hasPermit;
  }

  private void start(Attempt attempt) {
    running.add(attempt);
    lastStartNanos = System.nanoTime();
    threads.execute(
        () -> {
          try {
            ends.add(new End(attempt, attempt.take(() -> !over), null));
          } catch (IOException | RuntimeException e) {
            ends.add(new End(attempt, null, e));
          }
          if (over) {
            discardLosers();
          }
        });
  }

  private void discardLosers() {
    for (End end = ends.poll(); end != null; end = ends.poll()) {
      if (end.download() != null) {
        end.download().discard();
      }
    }
  }
}
