package dev.deltaforge.engine.job;

import dev.deltaforge.engine.watch.SharedCode;
import java.io.Serializable;
import java.util.Optional;

/** What a run requires of each other copy of its job, before a task may use that copy. */
public interface WorkerCheck extends Serializable {
  WorkerCheck NONE = Nothing.INSTANCE;

  /** Names something that has another value in this process than in the driver's, if any. */
  Optional<String> differenceIn(JobCode job);

  /**
   * Returns whether {@code define} may leave a value that cannot be compared. The files and
   * settings that it has read are then compared in its place.
   */
  default boolean needsReadsOfDefine() {
    return false;
  }

  /** Returns the code by which a costly map's function may leave what it reads for a step. */
  default SharedCode sharedCode() {
    return SharedCode.UNKNOWN;
  }

  /** The check of work that no row of a table comes from. */
  enum Nothing implements WorkerCheck {
    INSTANCE;

    @Override
    public Optional<String> differenceIn(JobCode job) {
      return Optional.empty();
    }
  }
}
