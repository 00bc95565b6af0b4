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
    if (!tryAcquire(units, longest)) {
      throw overloaded();
    }
  }

  /** Returns false if the units do not come in time, and fails if it is interrupted. */
  boolean tryAcquire(int units, Duration longest) {
    try {
      return free.tryAcquire(units, longest.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw overloaded();
    }
  }

  static DeltaForgeException overloaded() {
    return new DeltaForgeException(
        ErrorCode.OVERLOADED,
        "Too many batches are arriving at once. None of this one was accepted. Send it again.");
  }

  void release(int units) {
    free.release(units);
  }
}
