package dev.deltaforge.spark.placement;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The workflows that are open. Thread-safe. */
public final class WorkInProgress {
  private record Open(long startNanos, boolean usesAnyWorker, boolean saturatesPreferred) {}

  private final Map<Object, Open> open = new ConcurrentHashMap<>();

  /**
   * Notes a workflow.
   *
   * @param usesAnyWorker whether it may use any worker
   * @param saturatesPreferred whether it keeps the preferred workers so busy that no task should
   *     wait for its own
   */
  public void began(Object work, boolean usesAnyWorker, boolean saturatesPreferred) {
    open.put(work, new Open(System.nanoTime(), usesAnyWorker, saturatesPreferred));
  }

  public void ended(Object work) {
    open.remove(work);
  }

  /** Returns how long the oldest has taken so far, or zero if there is none. */
  Duration oldest() {
    long now = System.nanoTime();
    return Duration.ofNanos(
        now - open.values().stream().map(Open::startNanos).reduce(now, Math::min));
  }

  boolean isEmpty() {
    return open.isEmpty();
  }

  boolean usesAnyWorker() {
    return open.values().stream().anyMatch(Open::usesAnyWorker);
  }

  boolean saturatesPreferred() {
    return open.values().stream().anyMatch(Open::saturatesPreferred);
  }
}
