package dev.deltaforge.spark.placement;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The workflows that are open. Thread-safe. */
public final class WorkInProgress {
  private final Map<Object, Long> open = new ConcurrentHashMap<>();

  public void began(Object work) {
    open.put(work, System.nanoTime());
  }

  public void ended(Object work) {
    open.remove(work);
  }

  /** Returns how long the oldest has taken so far, or zero if there is none. */
  Duration oldest() {
    long now = System.nanoTime();
    return Duration.ofNanos(now - open.values().stream().reduce(now, Math::min));
  }

  boolean isEmpty() {
    return open.isEmpty();
  }
}
