package dev.deltaforge.worker.leader;

import java.util.List;

/** Tells of a cluster's workers: its ingest processes, or an application's executors. */
public interface WorkerSource {
  /** Up to this many workers, all can send to each other cheaply. */
  int FEWEST = 32;

  /** Returns those that are thought to be up, without waiting. */
  List<Member> members();

  /** Returns whether the next leader will have the same ones. */
  default boolean outlivesLeaders() {
    return true;
  }

  /** Returns how many the smallest store deserves. */
  default int fewest() {
    return FEWEST;
  }

  /** Says how many the store deserves now. */
  default void want(int workers) {}
}
