package dev.deltaforge.shuffle;

import dev.deltaforge.spark.spi.RunnerState;
import java.time.Duration;
import org.apache.spark.SparkConf;
import org.apache.spark.TaskContext;

/**
 * Which map outputs get a replica on a second executor before their tasks finish.
 *
 * @param after the most work that a death should undo. To make an output again takes its own task
 *     and, at worst, one of each earlier stage. Without replicas, a run in which that takes longer
 *     than the time between two deaths never ends.
 * @param aboveBytes the most that readers should have to draw through one slow link. A worker that
 *     is slow to send its replica loses its task to a speculative attempt.
 * @param gridShards if not 0, every output gets a replica, in stripes for so many shards
 */
record Replication(Duration after, long aboveBytes, int gridShards) {
  static final String AFTER = "spark.deltaforge.shuffle.replicateAfter";
  static final String ABOVE = "spark.deltaforge.shuffle.replicateAbove";

  /** Returns the rule for a task, from what its job says of its run. */
  static Replication of(SparkConf conf, TaskContext task) {
    long runMillis = Long.parseLong(task.getLocalProperty(RunnerState.WORKFLOW_MILLIS));
    return new Replication(
        Duration.ofMillis(conf.getTimeAsMs(AFTER) - runMillis),
        conf.getSizeAsBytes(ABOVE),
        Integer.parseInt(task.getLocalProperty(RunnerState.GRID_SHARDS)));
  }

  boolean appliesTo(Duration taskTime, long bytes) {
    return taskTime.compareTo(after) >= 0 || bytes > aboveBytes;
  }
}
