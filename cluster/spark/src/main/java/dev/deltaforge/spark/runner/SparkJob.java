package dev.deltaforge.spark.runner;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.spark.shuffle.StageEnd;
import java.io.Serializable;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.apache.spark.SimpleFutureAction;
import org.apache.spark.rdd.RDD;
import org.slf4j.LoggerFactory;
import scala.Function1;
import scala.jdk.javaapi.CollectionConverters;
import scala.jdk.javaapi.FutureConverters;
import scala.runtime.BoxedUnit;

/**
 * The Spark job that makes one stage's output.
 *
 * <p>It is submitted once. When an executor is lost, only the tasks that still need its output
 * fail. Spark makes that output again and then retries them, while the others run on.
 */
final class SparkJob {
  private static final Duration POLL = Duration.ofMillis(100);
  private static final Duration LONGEST_CANCEL = Duration.ofSeconds(10);

  private final Application application;
  private final String stage;

  private final SimpleFutureAction<?> action;
  private final CompletableFuture<?> end;

  /** A task has done all its work by the time that its iterator exists. */
  private record Ignore<T>()
      implements Function1<scala.collection.Iterator<T>, Object>, Serializable {
    @Override
    public Object apply(scala.collection.Iterator<T> nothing) {
      return null;
    }
  }

  /** Submits it, with the local properties of this thread. */
  SparkJob(Application application, String group, String stage, RDD<?> tasks) {
    this.application = application;
    this.stage = stage;
    application.spark().setJobGroup(group, stage, true);
    try {
      action = submit(tasks);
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
    long lastWithExecutors = System.nanoTime();
    try {
      while (!endsWithin(POLL)) {
        check.run();

        if (application.registry().cores() > 0) {
          lastWithExecutors = System.nanoTime();
        } else if (System.nanoTime() - lastWithExecutors
            > application.longestWithoutExecutors().toNanos()) {
          throw application.giveUpForLackOfExecutors();
        }
      }
      check.run();
    } catch (ExecutionException e) {
      check.run();
      if (!(e.getCause().getCause() instanceof StageEnd.Reached)) {
        throw failure(e.getCause());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw failure(e);
    } finally {
      cancel();
    }
  }

  private static <T> SimpleFutureAction<?> submit(RDD<T> tasks) {
    List<Object> all =
        IntStream.range(0, tasks.getNumPartitions()).<Object>mapToObj(i -> i).toList();
    return tasks
        .context()
        .submitJob(
            tasks,
            new Ignore<T>(),
            CollectionConverters.asScala(all).toList(),
            (task, result) -> BoxedUnit.UNIT,
            () -> null);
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
