package dev.deltaforge.store;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Lets one thread have this process's other uploads wait, so that its own batches come next in the
 * log. It promises nothing: an upload waits only so long, and other processes not at all.
 * Thread-safe.
 */
public final class AcceptanceGate {
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(15);

  private Thread holder;

  AcceptanceGate() {}

  /** Closes it to all other threads, unless one of them has. */
  public synchronized void hold() {
    holder = holder == null ? Thread.currentThread() : holder;
  }

  /** Opens it, if this thread holds it. */
  public synchronized void release() {
    if (holder == Thread.currentThread()) {
      holder = null;
      notifyAll();
    }
  }

  synchronized void pass() {
    long deadline = System.nanoTime() + LONGEST_WAIT.toNanos();
    try {
      while (holder != null
          && holder != Thread.currentThread()
          && deadline - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
