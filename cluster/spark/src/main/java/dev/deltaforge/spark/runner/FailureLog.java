package dev.deltaforge.spark.runner;

import org.apache.spark.FetchFailed;
import org.apache.spark.TaskFailedReason;
import org.apache.spark.TaskKilled;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs failed attempts, in place of Spark's warning for every attempt that does not finish. Killed
 * attempts are left out, and lost output is logged once, however many tasks of a stage miss it.
 * Confined to Spark's listener thread.
 */
final class FailureLog extends SparkListener {
  private static final Logger LOG = LoggerFactory.getLogger(FailureLog.class);

  private String lastStageWithLoss = "";
  private String lastStageWithTrace = "";

  @Override
  public void onTaskEnd(SparkListenerTaskEnd end) {
    if (!(end.reason() instanceof TaskFailedReason reason) || reason instanceof TaskKilled) {
      return;
    }
    String stage = end.stageId() + "." + end.stageAttemptId();
    if (reason instanceof FetchFailed lost) {
      if (!stage.equals(lastStageWithLoss)) {
        LOG.warn(
            "Stage {} waits for output to be made again. {}", stage, firstLine(lost.message()));
      }
      lastStageWithLoss = stage;
    } else {
      String error = reason.toErrorString();
      LOG.warn(
          "Task {} of stage {} failed on {} (executor {}): {}",
          end.taskInfo().id(),
          stage,
          end.taskInfo().host(),
          end.taskInfo().executorId(),
          stage.equals(lastStageWithTrace) ? firstLine(error) : error);
      lastStageWithTrace = stage;
    }
  }

  private static String firstLine(String text) {
    return text.lines().findFirst().orElse("");
  }
}
