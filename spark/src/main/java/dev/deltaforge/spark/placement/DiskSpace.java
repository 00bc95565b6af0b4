package dev.deltaforge.spark.placement;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The room that the executors have for shuffle output. Thread-safe. */
public final class DiskSpace {
  private final Map<String, Long> freeBytes = new ConcurrentHashMap<>();

  public void hasFree(String executor, long bytes) {
    freeBytes.put(executor, bytes);
  }

  /** Returns whether each executor has room for its share of so many bytes more. */
  public boolean haveRoomFor(long bytes) {
    return room() >= bytes;
  }

  /** Returns the most bytes of which each executor has room for an equal share. */
  public long room() {
    var free = freeBytes.values().stream().mapToLong(it -> it).summaryStatistics();
    return (long) ((double) free.getMin() * Math.max(1, free.getCount()));
  }

  void forget(String executor) {
    freeBytes.remove(executor);
  }
}
