package dev.deltaforge.spark.placement;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The shuffles whose files the executors are to keep, and the room that they have for them. Each
 * executor asks for itself, so to drop a shuffle costs no call. Thread-safe.
 */
public final class Shuffles {
  private final Set<Integer> kept = ConcurrentHashMap.newKeySet();
  private final Map<String, Long> freeBytes = new ConcurrentHashMap<>();

  /** Call it before any task writes that shuffle. */
  public void keep(int shuffle) {
    kept.add(shuffle);
  }

  public void drop(int shuffle) {
    kept.remove(shuffle);
  }

  /** Returns those of {@code held} that are to be deleted. */
  public List<Integer> dropped(List<Integer> held) {
    return held.stream().filter(shuffle -> !kept.contains(shuffle)).toList();
  }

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
