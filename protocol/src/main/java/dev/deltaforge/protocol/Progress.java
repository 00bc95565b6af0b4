package dev.deltaforge.protocol;

/**
 * A listener for the progress of a run or a verification. It is called as each stage with work
 * begins, and about once a second if anything has changed. Calls come from any thread, one at a
 * time, and must not block. An exception from one is logged, and the work goes on.
 */
@FunctionalInterface
public interface Progress {
  Progress IGNORED = status -> {};

  void update(RunStatus status);

  /** Says that nothing is under way until the next {@link #update}, as while a build is held. */
  default void paused() {}

  /** Hears of each version that a run publishes. A large backlog takes several. */
  default void published(RunReport report) {}
}
