package dev.deltaforge.testkit.engine;

import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Workflow;
import java.util.function.LongUnaryOperator;

/** Lets a test say how many lanes so many bytes of work get. */
record LanesBySize(Runner runner, LongUnaryOperator lanesFor) implements Runner {
  @Override
  public int lanes(long inputBytes, int partitions) {
    return (int) Math.min(partitions, lanesFor.applyAsLong(inputBytes));
  }

  @Override
  public Workflow open(JobCode job, int lanes) {
    return runner.open(job, lanes);
  }

  @Override
  public void close() {
    runner.close();
  }
}
