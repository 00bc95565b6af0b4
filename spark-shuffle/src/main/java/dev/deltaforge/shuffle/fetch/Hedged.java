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
 * Hedges one transfer: starts the next way whenever those before it have failed or stalled.
 *
 * <p>Invariant: at most one way wins, and what the others bring is discarded, so no block is read
 * twice. While bytes are moving, no more than two ways run. More would only add to the load of a
 * holder that is already slow.
 *
 * <p>Silence on one link suggests that the link is missing. Silence on all of them suggests that
 * the network is busy or this machine is stalled, and hedges would add to that. So an executor's
 * races share a few permits to hedge early, and each further hedge of one race waits longer.
 *
 * <p>One thread runs a race, once.
 */
final class Hedged {
  private static final Duration POLL = Duration.ofMillis(100);

  /**
   * How long the newest way runs before the next one joins it.
   *
   * @param slow how long a transfer of this size takes before it counts as slow
   * @param silent the longest wait, even without a permit, while no bytes are moving on any way
   */
  record Patience(Duration slow, Duration silent) {
    /** Doubles with each running way after the second. */
    Duration slowWith(int runningWays) {
      return slow.multipliedBy(1L << Math.max(0, runningWays - 2));
    }
  }

  /** How a way ended: with a download or with a failure. */
  record End(Attempt way, Download download, Exception failure) {}

  private final Executor threads;
  private final Patience patience;
  private final Semaphore permits;
  private final BlockingQueue<End> ends = new LinkedBlockingQueue<>();
  private final List<Attempt> running = new ArrayList<>();
  private final List<End> failures = new ArrayList<>();
  private long lastStartNanos;
  private boolean hasPermit;
  private volatile boolean over;

  Hedged(Executor threads, Patience patience, Semaphore permits) {
    this.permits = permits;
    this.threads = threads;
    this.patience = patience;
  }

  /**
   * Returns the winner, or nothing once all ways have failed or none is {@code wanted} any more.
   */
  Optional<End> run(List<? extends Attempt> ways, BooleanSupplier wanted)
      throws InterruptedException {
    Queue<Attempt> waiting = new ArrayDeque<>(ways);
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
          running.remove(end.way());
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
    boolean isOverdue = justFailed || waited >= patience.silent().toNanos();
    if (!isOverdue && waited < patience.slowWith(running.size()).toNanos()) {
      return false;
    }
    if (running.stream().anyMatch(Attempt::isMoving)) {
      return running.size() < 2 && waited > patience.slow().toNanos();
    }
    if (!isOverdue && !hasPermit) {
      hasPermit = permits.tryAcquire();
    }
    return isOverdue || hasPermit;
  }

  private void start(Attempt way) {
    running.add(way);
    lastStartNanos = System.nanoTime();
    threads.execute(
        () -> {
          try {
            ends.add(new End(way, way.take(() -> !over), null));
          } catch (IOException | RuntimeException e) {
            ends.add(new End(way, null, e));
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
