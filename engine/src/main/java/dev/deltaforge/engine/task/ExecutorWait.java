package dev.deltaforge.engine.task;

import java.time.Duration;

/** Tells a runner what its owner wants of it. It can end the wait for executors early. */
@FunctionalInterface
public interface ExecutorWait {
  /** Waits for as long as the runner itself would. */
  ExecutorWait IN_FULL = inVain -> true;

  /**
   * Returns whether to go on. It is asked many times a second.
   *
   * @param inVain for how long the cluster is known to have had workers, of which none has come;
   *     for ever if this process reaches no worker or no master
   */
  boolean goesOn(Duration inVain);

  /**
   * Returns whether the store shows no later leader. If so, no application that was listed before
   * this call is a successor's, however long this process is paused afterwards.
   */
  default boolean hasNoSuccessor() {
    return true;
  }
}
