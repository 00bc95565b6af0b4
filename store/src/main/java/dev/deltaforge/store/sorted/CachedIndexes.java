package dev.deltaforge.store.sorted;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The parsed indexes of one segment, by their offset in its file. Thread-safe. */
final class CachedIndexes extends LookupCache.Entry {
  private final LookupCache cache;
  private final Map<Long, Index> byOffset = new ConcurrentHashMap<>();

  CachedIndexes(LookupCache cache) {
    this.cache = cache;
  }

  /** Returns the index, or null. */
  Index get(long offset) {
    return byOffset.get(offset);
  }

  void offer(long offset, Index index) {
    cache.grow(this, index.heapBytes(), () -> byOffset.put(offset, index));
  }

  @Override
  double shareOfSegment() {
    return 1.0 / 64;
  }

  @Override
  void drop() {
    byOffset.clear();
  }
}
