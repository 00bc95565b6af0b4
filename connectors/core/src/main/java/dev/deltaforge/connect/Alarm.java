package dev.deltaforge.connect;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Lets one thread sleep until another rings. A ring while it is awake ends its next sleep. */
final class Alarm {
  private final Semaphore rings = new Semaphore(0);

  void ring() {
    rings.release();
  }

  void await(Duration most) {
    try {
      if (rings.tryAcquire(most.toMillis(), TimeUnit.MILLISECONDS)) {
        rings.drainPermits();
      }
    } catch (InterruptedException e) {
      // Only a client library does this, to its caller. It counts as a ring.
    }
  }
}
