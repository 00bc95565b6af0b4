package dev.deltaforge.shuffle.health;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Finds the executors that have had nothing to do for a while, and so may send heartbeats less
 * often. In a cluster of 1,000 workers that is three quarters of them, between large runs.
 * Thread-safe.
 */
final class IdleExecutors {
  /** How much longer than usual an idle executor may take over its next heartbeat. */
  static final Duration BACKOFF = Duration.ofSeconds(14);

  static final Duration IDLE_BEFORE = Duration.ofSeconds(15);

  private final InstantSource clock;
  private final Map<String, Instant> lastBusy = new ConcurrentHashMap<>();

  IdleExecutors(InstantSource clock) {
    this.clock = clock;
  }

  void busy(String executor) {
    lastBusy.put(executor, clock.instant());
  }

  void forget(String executor) {
    lastBusy.remove(executor);
  }

  /** A new executor counts as busy when it is first asked about. */
  boolean isIdle(String executor) {
    Instant now = clock.instant();
    return lastBusy.computeIfAbsent(executor, first -> now).plus(IDLE_BEFORE).isBefore(now);
  }
}
