package dev.deltaforge.worker.leader;

import dev.deltaforge.worker.task.MapAttempts;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The workers that one workflow may use. For that workflow's thread. */
public interface Crew extends AutoCloseable {
  /**
   * Returns a shard's owner, and then its partner if it has one. It may wait for one to start, and
   * throws if none can.
   */
  List<Connection> pair(int shard);

  /** Returns who might run a shard if neither of its pair can, the best first. */
  Stream<Connection> others(int shard);

  /** Returns how many attempts a worker runs at once. */
  default int threads(Connection worker) {
    return Integer.MAX_VALUE;
  }

  /** Returns a worker's zone, which may be empty. */
  default String zoneOf(Connection worker) {
    return "";
  }

  /** Returns the most workers that send to each other directly. */
  default int gridAbove() {
    return Integer.MAX_VALUE;
  }

  /** Returns how long to wait for blocks that only silent workers hold, before starting again. */
  default Duration patience() {
    return Duration.ZERO;
  }

  /** Notes that a run starts again because this worker is silent. */
  default void giveUpOn(Connection silent) {}

  /** Says in a sentence what became of a worker whose link has closed. */
  String fate(Connection lost);

  /** Returns whether an earlier leader's attempts may still have effects outside their run. */
  default boolean mayHaveRivals() {
    return false;
  }

  /**
   * Returns the account of deaths if the one worker is a child, which ends with its link. Of any
   * other worker, a closed link does not show that it has died. The account outlives the workflow.
   */
  default Optional<MapAttempts> deaths() {
    return Optional.empty();
  }

  /** A child is watched by its parent, which closes the link if it has to. */
  default boolean isAlone() {
    return deaths().isPresent();
  }

  default boolean hears(Connection worker) {
    return isAlone() || worker.answers();
  }

  @Override
  void close();
}
