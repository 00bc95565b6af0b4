package dev.deltaforge.spark.runner;

import dev.deltaforge.spark.fetch.CutOff;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.apache.spark.ExceptionFailure;
import org.apache.spark.SparkContext;
import org.apache.spark.TaskState;
import org.apache.spark.scheduler.TaskInfo;
import org.apache.spark.scheduler.TaskLocality;
import org.apache.spark.scheduler.TaskResultGetter;
import org.apache.spark.scheduler.TaskSchedulerImpl;
import org.apache.spark.scheduler.TaskSetManager;
import scala.Enumeration;
import scala.reflect.ClassTag;

/**
 * Gives a task that failed at home its first retry there, where the cache is warm.
 *
 * <p>Once all of a stage's tasks have started, Spark gives a retry to whichever executor is next to
 * offer a core. The home offers its own as it reports the failure, but Spark reads that report
 * later, on another thread. Here it is read at once, so the retry is there for the home's offer.
 * Nothing waits for the home: a benched one makes no offer, and the retry goes elsewhere.
 */
final class HomeRetries extends TaskResultGetter {
  private final SparkContext spark;
  private final TaskSchedulerImpl scheduler;

  private HomeRetries(SparkContext spark, TaskSchedulerImpl scheduler) {
    super(spark.env(), scheduler);
    this.spark = spark;
    this.scheduler = scheduler;
  }

  /** Call it before the application's first task. */
  static void install(SparkContext spark) {
    if (spark.taskScheduler() instanceof TaskSchedulerImpl scheduler) {
      TaskResultGetter usual = scheduler.taskResultGetter();
      scheduler.taskResultGetter_$eq(new HomeRetries(spark, scheduler));
      usual.stop();
    }
  }

  /** Spark calls it under the scheduler's lock, just before it offers the attempt's core. */
  @Override
  public void enqueueFailedTask(
      TaskSetManager stage, long id, Enumeration.Value state, ByteBuffer report) {
    TaskInfo attempt = stage.taskInfos().apply(id);
    boolean firstAtHome =
        attempt.attemptNumber() == 0 && attempt.taskLocality().equals(TaskLocality.PROCESS_LOCAL());
    Optional<ExceptionFailure> failure =
        firstAtHome && state.equals(TaskState.FAILED()) ? ownFailure(report) : Optional.empty();
    failure.ifPresentOrElse(
        reason -> scheduler.handleFailedTask(stage, id, state, reason),
        () -> super.enqueueFailedTask(stage, id, state, report));
  }

  /** Returns the failure, unless the executor is cut off, so that another has to try. */
  private Optional<ExceptionFailure> ownFailure(ByteBuffer report) {
    try {
      Object reason =
          spark
              .env()
              .closureSerializer()
              .newInstance()
              .deserialize(report.duplicate(), getClass().getClassLoader(), ClassTag.Any());
      return reason instanceof ExceptionFailure failure && !CutOff.explains(failure)
          ? Optional.of(failure)
          : Optional.empty();
    } catch (Exception | LinkageError unreadable) {
      // Spark will meet the same, and report it.
      return Optional.empty();
    }
  }
}
