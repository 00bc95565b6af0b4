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
    return freeBytes.values().stream()
        .allMatch(free -> free >= bytes / Math.max(1, freeBytes.size()));
  }

  void forget(String executor) {
    freeBytes.remove(executor);
  }
}
