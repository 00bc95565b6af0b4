package dev.deltaforge.worker.leader;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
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

  /**
   * Returns the {@link System#nanoTime} from which no earlier leader's attempt has any effect, or
   * nothing if no attempt outlives its link.
   */
  OptionalLong soleLeaderFrom();

  @Override
  void close();
}
