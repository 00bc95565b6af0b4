package dev.deltaforge.spark.exchange;

import java.io.Serializable;
import java.time.Duration;

/**
 * Which map outputs get a replica on a second executor before their tasks finish.
 *
 * @param after the most work that a death should undo. To make an output again takes its own task
 *     and, at worst, one of each earlier stage. Without replicas, a run in which that takes longer
 *     than the time between two deaths never ends.
 * @param aboveBytes the most that readers should have to draw through one slow link. A worker that
 *     is slow to send its replica loses its task to a speculative attempt.
 */
public record Replication(Duration after, long aboveBytes) implements Serializable {
  private static final int LARGE_RUN_DIVISOR = 4;

  /**
   * Returns the rule for a run that has several waves or leaves the homes. There a slow worker
   * takes task after task, and no warm cache is lost when a speculative attempt takes one away.
   */
  Replication forLargeRun() {
    return new Replication(after, aboveBytes / LARGE_RUN_DIVISOR);
  }

  /** Returns the rule for a stage that starts when its run has taken so long. */
  Replication forStageAt(Duration runTime) {
    return new Replication(after.minus(runTime), aboveBytes);
  }

  boolean appliesTo(Duration taskTime, long bytes) {
    return taskTime.compareTo(after) >= 0 || bytes > aboveBytes;
  }
}
