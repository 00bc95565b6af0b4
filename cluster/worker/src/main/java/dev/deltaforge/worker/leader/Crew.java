package dev.deltaforge.worker.leader;

import java.util.List;
import java.util.OptionalLong;

/** The workers that one workflow may use. For that workflow's thread. */
public interface Crew extends AutoCloseable {
  /**
   * Returns a shard's workers, the best first. The second is the partner of the first. It may wait
   * for one to start, and throws if none can.
   */
  List<Connection> candidates(int shard);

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
