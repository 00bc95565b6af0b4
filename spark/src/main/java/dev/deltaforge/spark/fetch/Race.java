package dev.deltaforge.spark.fetch;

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
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Hedges one transfer: starts the next way whenever those before it have failed or stalled.
 *
 * <p>Invariant: at most one way wins, and what the others bring is discarded, so no block is read
 * twice. While bytes are moving, no more than two ways run. More would only add to the load of a
 * holder that is already slow. One thread runs it, once.
 */
final class Race {
  private static final Duration POLL = Duration.ofMillis(100);

  /**
   * How long the newest way runs before the next one joins it.
   *
   * @param silent if no bytes are moving on any way
   * @param slow if some are
   */
  record Patience(Duration silent, Duration slow) {}

  /** How a way ended: with a download or with a failure. */
  record End(Way way, Download download, Exception failure) {}

  private final Executor threads;
  private final Patience patience;
  private final BlockingQueue<End> ends = new LinkedBlockingQueue<>();
  private final List<Way> running = new ArrayList<>();
  private final List<End> failures = new ArrayList<>();
  private long lastStartNanos;
  private volatile boolean over;

  Race(Executor threads, Patience patience) {
    this.threads = threads;
    this.patience = patience;
  }

  /**
   * Returns the winner, or nothing once all ways have failed or none is {@code wanted} any more.
   */
  Optional<End> run(List<? extends Way> ways, BooleanSupplier wanted) throws InterruptedException {
    Queue<Way> waiting = new ArrayDeque<>(ways);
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
      discardLosers();
    }
  }

  List<End> failures() {
    return failures;
  }

  private boolean isTimeToHedge(boolean justFailed) {
    long waited = System.nanoTime() - lastStartNanos;
    if (!justFailed && waited < patience.silent().toNanos()) {
      return false;
    }
    return running.stream().noneMatch(Way::isMoving)
        || (running.size() < 2 && waited > patience.slow().toNanos());
  }

  private void start(Way way) {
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
