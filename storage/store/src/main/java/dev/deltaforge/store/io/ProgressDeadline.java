package dev.deltaforge.store.io;

import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Acts once some work has stood still for too long. Work that moves may take any time. It counts
 * looks and reads no clock, so a process that was frozen, or got no core, is not late. Thread-safe.
 */
public final class ProgressDeadline implements AutoCloseable {
  /** Work is late if so many looks in a row find it where it was. */
  static final int LOOKS = 20;

  private static final ScheduledThreadPoolExecutor TIMER = Daemons.timer("deadlines");

  private final LongSupplier progress;
  private final Runnable onStall;
  private Future<?> looking;
  private long last;
  private int stillLooks;
  private boolean isOver;

  private ProgressDeadline(LongSupplier progress, Runnable onStall) {
    this.progress = progress;
    this.onStall = onStall;
    last = progress.getAsLong();
  }

  /**
   * Watches some work until the result is closed. All deadlines share a thread, so neither function
   * may block.
   *
   * @param progress returns a number that changes whenever the work moves
   * @param onStall is run once, and never after {@link #close} has returned
   */
  public static ProgressDeadline start(Duration limit, LongSupplier progress, Runnable onStall) {
    var deadline = new ProgressDeadline(progress, onStall);
    long nanos = TimeUnit.NANOSECONDS.convert(limit) / LOOKS;
    synchronized (deadline) {
      deadline.looking =
          TIMER.scheduleWithFixedDelay(deadline::look, nanos, nanos, TimeUnit.NANOSECONDS);
    }
    return deadline;
  }

  @Override
  public synchronized void close() {
    isOver = true;
    looking.cancel(false);
  }

  synchronized void look() {
    try {
      long now = progress.getAsLong();
      stillLooks = now == last ? stillLooks + 1 : 0;
      last = now;
      if (stillLooks >= LOOKS && !isOver) {
        onStall.run();
        close();
      }
    } catch (OutOfMemoryError ignored) {
      // The next look tries again.
    }
  }
}
