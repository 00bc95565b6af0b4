package dev.deltaforge.engine.task;

import java.io.Serializable;

/** A piece of a stage. It holds no class of the job's, and nor does its result. */
public interface Task<R extends Serializable> extends Serializable {
  /** Returns its shard, which decides the blocks it gets and the machine that suits it best. */
  int shard();

  /** Returns whether it calls any function of the job's. */
  default boolean runsJobCode() {
    return false;
  }

  /** Returns whether it runs the job's maps on input records. */
  default boolean mapsRecords() {
    return false;
  }

  /** Returns whether it has effects outside the run, so that two attempts must not run at once. */
  default boolean hasExternalEffects() {
    return false;
  }

  /** Returns whether a run waits for it, so that it must not queue behind background work. */
  default boolean holdsUpARun() {
    return false;
  }

  R run(TaskContext context);
}
