package dev.deltaforge.spark.runner;

import dev.deltaforge.spark.exchange.Output;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.spark.MapOutputTracker;
import org.apache.spark.MapOutputTrackerMaster;
import org.apache.spark.SimpleFutureAction;
import org.apache.spark.SparkContext;
import org.slf4j.LoggerFactory;
import scala.jdk.javaapi.FutureConverters;

/**
 * The Spark job that makes one stage's output.
 *
 * <p>It is submitted once. When an executor is lost, only the tasks that still need its output
 * fail. Spark makes that output again and then retries them, while the others run on.
 */
final class SparkJob {
  private static final Duration POLL = Duration.ofMillis(100);
  private static final Duration LONGEST_CANCEL = Duration.ofSeconds(10);
  private static final Duration LONGEST_WITHOUT_EXECUTORS = Duration.ofSeconds(15);

  private final Application application;
  private final String stage;
  private final Output output;
  private final long fetchFailuresBefore;
  private final SimpleFutureAction<?> action;
  private final CompletableFuture<?> end;

  /** Submits it. */
  SparkJob(Application application, String group, String stage, Output output) {
    this.application = application;
    this.stage = stage;
    this.output = output;
    SparkContext spark = application.spark();
    spark.setJobGroup(group, stage, true);
    // Or Spark walks the stack to name the job.
    spark.setCallSite(stage);
    fetchFailuresBefore = application.roster().fetchFailures();
    checkInputCanBeMade();
    try {
      action = spark.submitMapStage(output.shuffle());
    } catch (IllegalStateException e) {
      throw failure(e);
    }
    end = FutureConverters.asJava(action).toCompletableFuture();
  }

  /**
   * Returns once every task has finished. If it throws, the job has ended all the same.
   *
   * @param check is run now and then, and last of all; what it throws ends the job
   */
  void await(Runnable check) {
    long lastStaffed = System.nanoTime();
    try {
      while (!endsWithin(POLL)) {
        check.run();
        if (application.roster().fetchFailures() > fetchFailuresBefore) {
          checkInputCanBeMade();
        }
        if (application.roster().cores() > 0) {
          lastStaffed = System.nanoTime();
        } else if (System.nanoTime() - lastStaffed > LONGEST_WITHOUT_EXECUTORS.toNanos()) {
          throw application.giveUpForLackOfExecutors();
        }
      }
      check.run();
    } catch (ExecutionException e) {
      check.run();
      throw failure(e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw failure(e);
    } finally {
      cancel();
    }
  }

  private void checkInputCanBeMade() {
    MapOutputTracker tracker = application.spark().env().mapOutputTracker();
    if (!output.canBeMade((MapOutputTrackerMaster) tracker)) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          """
          Stage '%s' lost its input with a worker, and there was too little disk to keep what \
          it was made from. Nothing was published; run again."""
              .formatted(stage));
    }
  }

  private boolean endsWithin(Duration time) throws ExecutionException, InterruptedException {
    try {
      end.get(time.toMillis(), TimeUnit.MILLISECONDS);
      return true;
    } catch (TimeoutException e) {
      return false;
    }
  }

  /** Waits for it, because Spark's scheduler dies if a live job's shuffle is dropped. */
  private void cancel() {
    if (!end.isDone()) {
      LoggerFactory.getLogger(SparkJob.class)
          .warn("Stage '{}' is cancelled, with its unfinished tasks.", stage);
      action.cancel();
      end.handle((result, failure) -> null)
          .completeOnTimeout(null, LONGEST_CANCEL.toMillis(), TimeUnit.MILLISECONDS)
          .join();
    }
  }

  private DeltaForgeException failure(Throwable cause) {
    if (cause.getCause() instanceof DeltaForgeException own) {
      return own;
    }
    Throwable reason = cause.getCause() == null ? cause : cause.getCause();
    return new DeltaForgeException(
        ErrorCode.UNAVAILABLE,
        "Stage '%s' did not finish on Spark: %s. Nothing was published; run again."
            .formatted(stage, reason.toString().lines().findFirst().orElse("")),
        cause);
  }
}
