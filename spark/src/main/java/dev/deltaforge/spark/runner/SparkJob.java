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
import org.apache.spark.shuffle.sort.SortShuffleManager;
import scala.jdk.javaapi.FutureConverters;

/**
 * The Spark job that makes one stage's output.
 *
 * <p>Spark leaves a task that fetches from a lost executor to wait for its network timeout, which
 * has to be long. So upon a loss the job is cancelled and submitted again. Finished tasks still
 * count, and Spark first remakes the output that was lost.
 */
final class SparkJob {
  private static final Duration POLL = Duration.ofMillis(100);
  private static final Duration LONGEST_CANCEL = Duration.ofSeconds(10);
  private static final Duration LONGEST_WITHOUT_EXECUTORS = Duration.ofSeconds(15);

  private static final int MOST_SUBMISSIONS = 50;

  private final Application application;
  private final String stage;
  private final Output output;
  private SimpleFutureAction<?> action;
  private CompletableFuture<?> end;
  private long lossesBefore;
  private int submissions;

  /** Submits it. */
  SparkJob(Application application, String group, String stage, Output output) {
    this.application = application;
    this.stage = stage;
    this.output = output;
    SparkContext spark = application.spark();
    spark.setJobGroup(group, stage, true);
    // A first hop then asks each sender for one range, and not for a piece for each lane.
    spark.setLocalProperty(SortShuffleManager.FETCH_SHUFFLE_BLOCKS_IN_BATCH_ENABLED_KEY(), "true");
    // Or Spark walks the stack to name the job.
    spark.setCallSite(stage);
    submit();
  }

  int submissions() {
    return submissions;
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
        if (output.fetches() && application.roster().losses() > lossesBefore) {
          cancel();
          submit();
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

  private void submit() {
    lossesBefore = application.roster().losses();
    MapOutputTracker tracker = application.spark().env().mapOutputTracker();
    if (submissions == MOST_SUBMISSIONS || !output.canBeMade((MapOutputTrackerMaster) tracker)) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          """
          Stage '%s' lost its input with a worker, too often or with too little disk to keep what \
          it was made from. Nothing was published; run again."""
              .formatted(stage));
    }
    try {
      action = application.spark().submitMapStage(output.shuffle());
    } catch (IllegalStateException e) {
      throw failure(e);
    }
    end = FutureConverters.asJava(action).toCompletableFuture();
    submissions++;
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
