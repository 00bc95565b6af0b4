package dev.deltaforge.engine.task;

import java.time.Duration;

/** Lets a runner's owner end the wait for a new application's executors early. */
@FunctionalInterface
public interface ExecutorWait {
  /** Waits for as long as the runner itself would. */
  ExecutorWait IN_FULL = inVain -> true;

  /**
   * Returns whether to go on. It is asked many times a second.
   *
   * @param inVain for how long the cluster is known to have had workers, of which none has come
   */
  boolean goesOn(Duration inVain);
}
