package dev.deltaforge.spark.placement;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Finds the executors that have had nothing to do for a while, and so may send pulses less often.
 * In a cluster of 1,000 workers that is three quarters of them, between large runs. Thread-safe.
 */
public final class Rests {
  /** How much longer than usual a resting executor may take over its next pulse. */
  static final Duration LENGTH = Duration.ofSeconds(14);

  static final Duration IDLE_BEFORE = Duration.ofSeconds(15);

  private final InstantSource clock;
  private final Map<String, Instant> lastBusy = new ConcurrentHashMap<>();
  private final Set<Object> largeRuns = ConcurrentHashMap.newKeySet();

  Rests(InstantSource clock) {
    this.clock = clock;
  }

  /** Lets no rest begin until that run ends, since any executor may hold a replica for it. */
  public void largeRunBegan(Object run) {
    largeRuns.add(run);
  }

  public void runEnded(Object run) {
    largeRuns.remove(run);
  }

  void busy(String executor) {
    lastBusy.put(executor, clock.instant());
  }

  void forget(String executor) {
    lastBusy.remove(executor);
  }

  boolean isEarnedBy(String executor) {
    Instant now = clock.instant();
    return largeRuns.isEmpty()
        && lastBusy.getOrDefault(executor, now).plus(IDLE_BEFORE).isBefore(now);
  }
}
