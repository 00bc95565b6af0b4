package dev.deltaforge.store.faults;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What befalls one process. Each call to its storage is a step; a change has another between being
 * seen and being durable. Steps are counted from when a fault is set, starting at 0.
 */
public final class Faults {
  private final Random random;
  private final ConcurrentMap<Long, Runnable> planned = new ConcurrentHashMap<>();
  private final AtomicLong steps = new AtomicLong();
  private final AtomicLong struck = new AtomicLong();
  private volatile boolean dead;
  private volatile double failing;
  private volatile double repeatingPuts;
  private volatile double losingReplies;
  private volatile double delayingCommits;

  Faults(Random random) {
    this.random = random;
  }

  /** Pauses the process before a step, for as long as {@code meanwhile} takes. */
  public void pauseAt(long step, Runnable meanwhile) {
    planned.put(steps.get() + step, meanwhile);
  }

  /** Kills the process before a step. */
  public void crashAt(long step) {
    pauseAt(step, this::kill);
  }

  /** Makes one step fail with {@code UNAVAILABLE}. */
  public void failAt(long step) {
    pauseAt(
        step,
        () -> {
          throw unavailable("A step failed");
        });
  }

  /** Makes this share of all steps fail with {@code UNAVAILABLE}. */
  public void fail(double share) {
    failing = share;
  }

  /** Makes this share of commits take effect, and yet fail. */
  public void loseReplies(double share) {
    losingReplies = share;
  }

  /** Makes this share of commits fail, and take effect at {@link Disk#deliverLateRequests}. */
  public void delayCommits(double share) {
    delayingCommits = share;
  }

  /**
   * Makes this share of a bucket's puts find their own file, as when an SDK retries a lost reply.
   */
  public void repeatPuts(double share) {
    repeatingPuts = share;
  }

  /** Returns how many steps the process has taken. */
  public long steps() {
    return steps.get();
  }

  /** Returns how many faults have struck. */
  public long struck() {
    return struck.get();
  }

  void kill() {
    dead = true;
  }

  void step() {
    Runnable fault = dead ? null : planned.remove(steps.getAndIncrement());
    if (fault != null) {
      struck.incrementAndGet();
      fault.run();
    }
    checkAlive();
    if (strikes(failing)) {
      throw unavailable("A step failed");
    }
  }

  void checkAlive() {
    if (dead) {
      throw new Crash();
    }
  }

  void reply() {
    if (strikes(losingReplies)) {
      throw unavailable("The reply was lost");
    }
  }

  boolean repeatsPut() {
    return strikes(repeatingPuts);
  }

  boolean delaysCommit() {
    return strikes(delayingCommits);
  }

  static DeltaForgeException unavailable(String what) {
    return new DeltaForgeException(ErrorCode.UNAVAILABLE, what + ", as the test wished.");
  }

  private boolean strikes(double share) {
    boolean strikes = share > 0 && random.nextDouble() < share;
    if (strikes) {
      struck.incrementAndGet();
    }
    return strikes;
  }
}
