package dev.deltaforge.engine.task;

import dev.deltaforge.engine.job.JobCode;

/** Runs tasks against one store. Thread-safe: several workflows may be open at once. */
public interface Runner extends AutoCloseable {
  /**
   * Returns into how many lanes to cut the partitions, for work on about so many bytes of input.
   * Lane i of n has the partitions p with {@code p * n / partitions == i}.
   */
  int lanes(long inputBytes, int partitions);

  /** Starts a sequence of stages, whose tasks run {@code job}'s code. */
  Workflow open(JobCode job, int lanes);

  @Override
  void close();
}
