package dev.deltaforge.spark.worker;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.io.Serializable;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import org.apache.spark.TaskContext;

/**
 * Injects faults, for tests and benchmarks. Half come before an attempt's work, and half after it,
 * when its files are written. The same attempts of an application are hit each time.
 *
 * <p>Both shares are 0 by default, since they only slow runs down. Raise them to check that retries
 * and speculative attempts count nothing twice, or to measure their cost, as journal/scale.md does.
 *
 * @param failShare the share of attempts that fail
 * @param stallShare the share of first attempts that stall until a speculative attempt has won
 */
public record FaultInjection(double failShare, double stallShare) implements Serializable {
  /**
   * Spark starts no speculative attempt without a second host, or while half of the stage is
   * unfinished.
   */
  private static final Duration LONGEST_STALL = Duration.ofSeconds(5);

  enum Moment {
    BEFORE_WORK,
    AFTER_WORK
  }

  void inject(Moment moment, TaskContext attempt) {
    SplittableRandom random =
        new SplittableRandom(
            Hashing.komihash5_0()
                .hashStream()
                .putInt(attempt.stageId())
                .putInt(attempt.stageAttemptNumber())
                .putInt(attempt.partitionId())
                .putInt(attempt.attemptNumber())
                .getAsLong());
    if (random.nextBoolean() != (moment == Moment.BEFORE_WORK)) {
      return;
    }
    if (random.nextDouble() < failShare) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE, "A task failed on purpose, as spark.deltaforge.faults.fail asks.");
    }
    if (attempt.attemptNumber() == 0 && random.nextDouble() < stallShare) {
      long end = System.nanoTime() + LONGEST_STALL.toNanos();
      while (!attempt.isInterrupted() && System.nanoTime() < end) {
        LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
      }
      SparkCalls.endIfKilled(attempt);
    }
  }
}
