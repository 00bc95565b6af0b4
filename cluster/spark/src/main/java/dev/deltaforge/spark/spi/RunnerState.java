package dev.deltaforge.spark.spi;

import java.time.Duration;
import java.time.Instant;
import java.util.Set;

/** What the shuffle plug-in may ask of the runner, and tell it, in the driver. Thread-safe. */
public interface RunnerState {
  /** A local property of each job: for how many milliseconds its workflow had been open. */
  String WORKFLOW_MILLIS = "deltaforge.workflow.millis";

  /**
   * A local property of each job: its workflow's number of shards if its output is to travel over
   * the plug-in's grid, and otherwise 0.
   */
  String GRID_SHARDS = "deltaforge.workflow.gridShards";

  /** Returns how long the oldest open workflow has taken so far, or zero if there is none. */
  Duration oldestWorkflow();

  /** Gives the executor no tasks until then, and tells operators why. */
  void exclude(String executor, String reason, Instant until);

  /** Notes whether all executors are silent. */
  void setCutOff(boolean isCutOff);

  /** Returns the executors that are to get no tasks for now. It is never all of them. */
  Set<String> excluded();
}
