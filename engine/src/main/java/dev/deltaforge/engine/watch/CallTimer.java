package dev.deltaforge.engine.watch;

import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Stops a call of the job's code that does not return, where there is no task and so no {@link
 * Watchdog}. The call then throws {@link ThreadDeath}. It counts samples, so that a frozen process
 * is not stuck. Its methods are for the thread that made it.
 */
public final class CallTimer implements AutoCloseable {
  private static final long PERIOD_MILLIS = 1000;
  private static final int MOST_STOPS = 3;

  private final Thread thread = Thread.currentThread();
  private final String[] callers;
  private final Duration limit;
  private volatile Future<?> sampling;

  /** Odd during a call. */
  private final AtomicLong position = new AtomicLong();

  private volatile Runnable giveUp = () -> {};
  private volatile boolean hasStopped;
  private int stops;
  private long lastPosition;
  private long stalledMillis;

  /** Only calls that {@code caller} makes directly are stopped. */
  public CallTimer(Class<?> caller, Duration limit) {
    this.limit = limit;
    callers = new String[] {caller.getName()};
  }

  /**
   * Takes what another thread runs if a call does not heed its stop, as while it reads a socket.
   * Should the call ever wake, it throws at once.
   */
  public void onGivingUp(Runnable action) {
    giveUp = action;
  }

  /** Is called before each call, and after it. */
  public void step() {
    if (sampling == null) {
      sampling =
          Watchdog.TIMER.scheduleWithFixedDelay(
              this::sample, PERIOD_MILLIS, PERIOD_MILLIS, TimeUnit.MILLISECONDS);
    }
    position.setRelease(position.getPlain() + 1);
  }

  /** Returns whether it has stopped a call, which may have left the job's classes half updated. */
  public boolean hasStopped() {
    return hasStopped;
  }

  public Duration limit() {
    return limit;
  }

  @Override
  public synchronized void close() {
    if (sampling != null) {
      sampling.cancel(false);
    }
    if (hasStopped) {
      // To stop a thread also interrupts it.
      var unused = Thread.interrupted();
    }
  }

  private synchronized void sample() {
    long now = position.get();
    stalledMillis = now % 2 == 1 && now == lastPosition ? stalledMillis + PERIOD_MILLIS : 0;
    lastPosition = now;
    try {
      if (stalledMillis < limit.toMillis()) {
        return;
      } else if (ClassInitializers.areIn(thread.getStackTrace())) {
        stalledMillis = 0;
      } else if (ForcedStop.isSafe(thread, callers) && position.get() == now) {
        hasStopped = true;
        ForcedStop.stop(thread);
        if (++stops > MOST_STOPS) {
          sampling.cancel(false);
          giveUp.run();
        }
      }
    } catch (OutOfMemoryError ignored) {
      // The next sample tries again.
    }
  }
}
