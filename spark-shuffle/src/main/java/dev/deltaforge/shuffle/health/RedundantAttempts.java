package dev.deltaforge.shuffle.health;

import dev.deltaforge.spark.spi.RunnerState;
import java.util.HashMap;
import java.util.Map;
import org.apache.spark.SparkContext;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.scheduler.SparkListenerTaskStart;
import org.apache.spark.scheduler.TaskInfo;

/**
 * Kills two kinds of attempt that Spark would let run. Confined to Spark's listener thread.
 *
 * <ul>
 *   <li>After output was lost, Spark starts a stage's unfinished tasks again, even those that are
 *       still running. When one of such a pair finishes, the other only holds a core.
 *   <li>Spark can hand a retry to the executor that has just failed, before that one is excluded.
 * </ul>
 */
public final class RedundantAttempts extends SparkListener {
  private record Task(int stage, int partition) {}

  private final SparkContext spark;
  private final RunnerState runner;

  /** For each task, the ids of its running attempts, with the stage attempt of each. */
  private final Map<Task, Map<Long, Integer>> running = new HashMap<>();

  public RedundantAttempts(SparkContext spark, RunnerState runner) {
    this.spark = spark;
    this.runner = runner;
  }

  @Override
  public void onTaskStart(SparkListenerTaskStart start) {
    TaskInfo attempt = start.taskInfo();
    running
        .computeIfAbsent(new Task(start.stageId(), attempt.partitionId()), task -> new HashMap<>())
        .put(attempt.taskId(), start.stageAttemptId());
    if (attempt.attemptNumber() > 0 && runner.excluded().contains(attempt.executorId())) {
      spark.killTaskAttempt(attempt.taskId(), true, "its executor is excluded");
    }
  }

  @Override
  public void onTaskEnd(SparkListenerTaskEnd end) {
    Task task = new Task(end.stageId(), end.taskInfo().partitionId());
    Map<Long, Integer> others = running.getOrDefault(task, new HashMap<>());
    others.remove(end.taskInfo().taskId());
    if (others.isEmpty()) {
      running.remove(task);
    } else if (end.taskInfo().successful()) {
      others.forEach(
          (id, stageAttempt) -> {
            if (stageAttempt != end.stageAttemptId()) {
              spark.killTaskAttempt(id, true, "its task has finished");
            }
          });
    }
  }
}
