package dev.deltaforge.spark.placement;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The workflows that are open. Thread-safe. */
public final class WorkInProgress {
  private record Open(long startNanos, boolean leavesHomes, boolean crowdsHomes) {}

  private final Map<Object, Open> open = new ConcurrentHashMap<>();

  /**
   * Notes a workflow.
   *
   * @param leavesHomes whether it may use any worker
   * @param crowdsHomes whether it keeps the homes so busy that no task should wait for its own
   */
  public void began(Object work, boolean leavesHomes, boolean crowdsHomes) {
    open.put(work, new Open(System.nanoTime(), leavesHomes, crowdsHomes));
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

  boolean leavesHomes() {
    return open.values().stream().anyMatch(Open::leavesHomes);
  }

  boolean crowdsHomes() {
    return open.values().stream().anyMatch(Open::crowdsHomes);
  }
}
