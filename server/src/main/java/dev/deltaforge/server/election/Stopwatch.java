package dev.deltaforge.server.election;

import java.time.Duration;
import java.util.OptionalLong;

/**
 * The time since an event, if there has been one. Setting the clock does not move it. Thread-safe.
 */
public final class Stopwatch {
  private volatile OptionalLong startNanos = OptionalLong.empty();

  public void restart() {
    startNanos = OptionalLong.of(System.nanoTime());
  }

  public void startIfStopped() {
    if (!isRunning()) {
      restart();
    }
  }

  /** Counts for how long the condition has held, at every call. */
  public void runWhile(boolean condition) {
    if (condition) {
      startIfStopped();
    } else {
      stop();
    }
  }

  public void stop() {
    startNanos = OptionalLong.empty();
  }

  public boolean isRunning() {
    return startNanos.isPresent();
  }

  /** Returns zero while it is stopped. */
  public Duration elapsed() {
    long now = System.nanoTime();
    return Duration.ofNanos(now - startNanos.orElse(now));
  }

  public boolean exceeds(Duration time) {
    return elapsed().compareTo(time) > 0;
  }

  public boolean isWithin(Duration time) {
    return isRunning() && !exceeds(time);
  }
}
