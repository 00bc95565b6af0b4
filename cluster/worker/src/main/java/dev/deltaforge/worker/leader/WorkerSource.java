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

  /** Says that a task may have ended them all, so that Spark should wait longer for executors. */
  default void expectReplacements() {}

  /** Returns how many of them a store of this size deserves. */
  default int deservedBy(long storeBytes) {
    // Beyond 512, one more worker adds more files and messages than it takes work off the rest.
    int forSpeed = Math.min(512, toHold(storeBytes, 512L << 20, FEWEST));
    return toHold(storeBytes, 4L << 30, forSpeed);
  }

  /** Returns {@code fewest}, doubled until they can hold a store. So the number seldom changes. */
  static int toHold(long storeBytes, long bytesOfEach, int fewest) {
    int count = fewest;
    while (count < Short.MAX_VALUE && (double) count * bytesOfEach < storeBytes) {
      count *= 2;
    }
    return count;
  }
}
