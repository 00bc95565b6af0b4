package dev.deltaforge.engine.watch;

import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/**
 * Interrupts a call of the job's code that does not return, where there is no task and so no {@link
 * Watchdog}, and gives it up if that does not help. It counts samples, so that a frozen process is
 * not stuck. Its methods are for the thread that made it.
 */
public final class CallTimer implements AutoCloseable {
  private static final long PERIOD_MILLIS = 1000;
  private static final int MOST_STOPS = 3;

  private final Thread thread = Thread.currentThread();
  private final String[] callers;
  private final Duration limit;
  private final Predicate<StackTraceElement[]> isSetUp;
  private final SetUpProgress setUp = new SetUpProgress(thread);
  private volatile Future<?> sampling;

  /** Odd during a call. */
  private final AtomicLong position = new AtomicLong();

  private volatile Runnable giveUp = () -> {};
  private volatile boolean hasStopped;
  private int stops;
  private long lastPosition;
  private long stalledMillis;
  private long setUpMillis;

  /** Only calls that {@code caller} makes directly are stopped. */
  public CallTimer(Class<?> caller, Duration limit) {
    this(caller, limit, ClassInitializers::areIn);
  }

  /** Returns one for calls that only set a job up, and that may stand still for so long. */
  public static CallTimer ofSetUp(Class<?> caller, Duration silence) {
    return new CallTimer(caller, silence, stack -> true);
  }

  private CallTimer(Class<?> caller, Duration limit, Predicate<StackTraceElement[]> isSetUp) {
    this.isSetUp = isSetUp;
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

      var unused = Thread.interrupted();
    }
  }

  private boolean isOverdueAfterAPeriod() {
    if (!isSetUp.test(thread.getStackTrace())) {
      stalledMillis += PERIOD_MILLIS;
      return stalledMillis >= limit.toMillis();
    }
    stalledMillis = 0;
    setUpMillis += setUp.wasAtWork() ? PERIOD_MILLIS / SetUpProgress.PATIENCE : PERIOD_MILLIS;
    return setUpMillis >= limit.toMillis();
  }

  private synchronized void sample() {
    long now = position.get();
    boolean hasMoved = now % 2 == 0 || now != lastPosition;
    lastPosition = now;
    try {
      if (hasMoved) {
        stalledMillis = 0;
        setUpMillis = 0;
      } else if (isOverdueAfterAPeriod()
          && JobFrames.isInJob(thread, callers)
          && position.get() == now) {
        hasStopped = true;
        thread.interrupt();
        if (++stops > MOST_STOPS) {
          sampling.cancel(false);
          Retirement.request("a call of the job's code does not return");
          giveUp.run();
        }
      }
    } catch (OutOfMemoryError ignored) {
      // The next sample tries again.
    }
  }
}
