package dev.deltaforge.spark.placement;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The work in progress, which the loss of an executor would set back. Thread-safe. */
public final class Stakes {
  private final Map<Object, Long> startNanos = new ConcurrentHashMap<>();

  public void began(Object work) {
    startNanos.put(work, System.nanoTime());
  }

  public void ended(Object work) {
    startNanos.remove(work);
  }

  /** Returns how long the oldest has taken so far, or zero if there is none. */
  public Duration oldest() {
    long now = System.nanoTime();
    return Duration.ofNanos(now - startNanos.values().stream().reduce(now, Math::min));
  }
}
