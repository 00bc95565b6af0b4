package dev.deltaforge.engine.ingest.stream;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;

/**
 * Lets only a few fast clients send at once. A client that is not read soon stops sending, and its
 * bytes wait at its own end. Hundreds that are all read would queue on this machine's link instead,
 * ahead of the storage's own messages, for which every reader waits. Thread-safe.
 *
 * <p>A client counts only while it keeps pace, so a slow one does not hold up the rest. Nobody
 * waits longer than {@link #LONGEST_WAIT}, since a few clients may not be enough to fill the link.
 */
final class Inflow {
  static final int AT_ONCE = 8;
  static final Duration LONGEST_WAIT = Duration.ofSeconds(5);

  /** To keep pace is to send a megabyte a second, after this much time to get going. */
  private static final Duration HEAD_START = Duration.ofMillis(250);

  private static final long NANOS_A_BYTE = 1000;
  private static final long POLL_MILLIS = 10;

  private final LongSupplier nanoTime;
  private final Semaphore firstInLine = new Semaphore(1, true);
  private final Set<Turn> turns = new HashSet<>();

  Inflow(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
  }

  /** Waits for a turn, first come first served. An interrupt ends the wait, and stays set. */
  Turn enter() {
    long deadline = nanoTime.getAsLong() + LONGEST_WAIT.toNanos();
    firstInLine.acquireUninterruptibly();
    try {
      return awaitRoom(deadline);
    } finally {
      firstInLine.release();
    }
  }

  private synchronized Turn awaitRoom(long deadline) {
    try {
      while (deadline - nanoTime.getAsLong() > 0
          && turns.stream().filter(Turn::keepsPace).count() >= AT_ONCE) {
        wait(POLL_MILLIS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    Turn turn = new Turn();
    turns.add(turn);
    return turn;
  }

  /** One client's time to send. */
  final class Turn {
    private long dueNanos = nanoTime.getAsLong() + HEAD_START.toNanos();

    void received(int bytes) {
      synchronized (Inflow.this) {
        dueNanos += bytes * NANOS_A_BYTE;
      }
    }

    void end() {
      synchronized (Inflow.this) {
        turns.remove(this);
        Inflow.this.notifyAll();
      }
    }

    private boolean keepsPace() {
      return dueNanos - nanoTime.getAsLong() > 0;
    }
  }
}
