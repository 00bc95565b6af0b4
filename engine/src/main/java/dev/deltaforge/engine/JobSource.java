package dev.deltaforge.engine;

import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.protocol.RunReport;
import java.util.function.Supplier;

/** Tells an {@link Engine} which job is to make the next version. */
@FunctionalInterface
public interface JobSource {
  /** Asked anew for each head, so that a run which was overtaken brings no old code back. */
  JobCode get();

  /**
   * Commits a version of a job that did not make the one before, or throws {@code LOST_RACE} if the
   * job has been replaced during its run. The run then starts again.
   */
  default RunReport takeOver(JobCode job, Supplier<RunReport> commit) {
    return commit.get();
  }
}
