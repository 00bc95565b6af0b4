package dev.deltaforge.server.election;

import java.time.Duration;
import java.util.OptionalLong;

/**
 * The time since an event, if there has been one. Setting the clock does not move it. Thread-safe.
 */
final class Timer {
  private volatile OptionalLong startNanos = OptionalLong.empty();

  void restart() {
    startNanos = OptionalLong.of(System.nanoTime());
  }

  void startIfStopped() {
    if (!isRunning()) {
      restart();
    }
  }

  void stop() {
    startNanos = OptionalLong.empty();
  }

  boolean isRunning() {
    return startNanos.isPresent();
  }

  /** Returns zero while it is stopped. */
  Duration elapsed() {
    long now = System.nanoTime();
    return Duration.ofNanos(now - startNanos.orElse(now));
  }

  boolean exceeds(Duration time) {
    return elapsed().compareTo(time) > 0;
  }

  boolean isWithin(Duration time) {
    return isRunning() && !exceeds(time);
  }
}
