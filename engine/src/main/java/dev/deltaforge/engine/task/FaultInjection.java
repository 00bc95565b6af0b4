package dev.deltaforge.engine.task;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.io.Serializable;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;

/**
 * Injects faults, for tests and benchmarks. Half come before an attempt's work, and half after it,
 * when its files are written.
 *
 * <p>Both shares are 0 by default, since they only slow runs down. Raise them to check that retries
 * and speculative attempts count nothing twice, or to measure their cost, as journal/scale.md does.
 *
 * @param failShare the share of attempts that fail
 * @param stallShare the share of first attempts that stall until a speculative attempt has won
 */
public record FaultInjection(double failShare, double stallShare) implements Serializable {
  public static final FaultInjection NONE = new FaultInjection(0, 0);

  /** No speculative attempt starts without a second host, or while half of the stage is running. */
  private static final Duration LONGEST_STALL = Duration.ofSeconds(5);

  /** When a fault may strike. */
  public enum Moment {
    BEFORE_WORK,
    AFTER_WORK
  }

  /**
   * Strikes an attempt, or not.
   *
   * @param seed names the attempt
   * @param checkWanted throws once it has been stopped
   */
  public void inject(Moment moment, long seed, boolean isFirst, Runnable checkWanted) {
    SplittableRandom random = new SplittableRandom(seed);
    if (random.nextBoolean() != (moment == Moment.BEFORE_WORK)) {
      return;
    }
    if (random.nextDouble() < failShare) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE, "A task failed on purpose, as spark.deltaforge.faults.fail asks.");
    }
    if (isFirst && random.nextDouble() < stallShare) {
      for (long start = System.nanoTime(); System.nanoTime() - start < LONGEST_STALL.toNanos(); ) {
        checkWanted.run();
        LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
      }
    }
  }
}
