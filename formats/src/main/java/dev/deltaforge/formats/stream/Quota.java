package dev.deltaforge.formats.stream;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** A fair semaphore whose waits time out. Thread-safe. */
final class Quota {
  private final Semaphore free;
  private final Duration timeout;

  Quota(int units, Duration timeout) {
    this.free = new Semaphore(units, true);
    this.timeout = timeout;
  }

  /** Waits for so many units, and fails as {@code OVERLOADED} if that takes too long. */
  void acquire(int units) {
    acquire(units, timeout);
  }

  void acquire(int units, Duration longest) {
    try {
      if (free.tryAcquire(units, longest.toMillis(), TimeUnit.MILLISECONDS)) {
        return;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    throw new DeltaForgeException(
        ErrorCode.OVERLOADED,
        "Too many batches are arriving at once. None of this one was accepted. Send it again.");
  }

  void release(int units) {
    free.release(units);
  }
}
