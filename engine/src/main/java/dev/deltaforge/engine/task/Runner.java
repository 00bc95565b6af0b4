package dev.deltaforge.engine.task;

import dev.deltaforge.engine.job.JobCode;
import java.util.List;

/** Runs tasks against one store. Thread-safe: several workflows may be open at once. */
public interface Runner extends AutoCloseable {
  /**
   * Returns into how many lanes to cut the partitions, for work on about so many bytes of input.
   * Lane i of n has the partitions p with {@code p * n / partitions == i}.
   */
  int lanes(long inputBytes, int partitions);

  /** Starts a sequence of stages, whose tasks run {@code job}'s code. */
  Workflow open(JobCode job, int lanes);

  /** Returns the names of the other processes that are ready to run its tasks, for display. */
  default List<String> workers() {
    return List.of();
  }

  @Override
  void close();
}
