package dev.deltaforge.server.schedule;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Wakes threads that wait for news. A thread that notes {@link #rings} before it checks for work,
 * and passes that to {@link #await}, misses no ring.
 */
public final class Bell {
  private long rings;

  public synchronized void ring() {
    rings++;
    notifyAll();
  }

  public synchronized long rings() {
    return rings;
  }

  /** Waits until it has rung more than {@code heard} times, or for {@code most} at most. */
  public synchronized void await(long heard, Duration most) throws InterruptedException {
    long deadline = System.nanoTime() + most.toNanos();
    while (rings == heard && deadline - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
    }
  }
}
