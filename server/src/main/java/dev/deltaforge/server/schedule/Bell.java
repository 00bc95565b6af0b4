package dev.deltaforge.server.schedule;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Cuts a wait short. Whoever notes {@link #rings} before looking at the world misses no ring. */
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
