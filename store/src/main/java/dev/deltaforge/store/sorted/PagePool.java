package dev.deltaforge.store.sorted;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;

/**
 * Pages of memory outside the heap, which are used again and again. On the heap, the collector
 * would copy each cached block several times, which costs more than the cache saves. Thread-safe.
 */
final class PagePool {
  static final int PAGE_BYTES = 8 << 10;

  private static final int PAGES_AT_ONCE = 32;

  private final Deque<ByteBuffer> free = new ArrayDeque<>();
  private boolean atLimit;

  /** Returns a page with any content, or null if the JVM allows no more direct memory. */
  synchronized ByteBuffer take() {
    if (free.isEmpty() && !atLimit) {
      try {
        ByteBuffer slab = ByteBuffer.allocateDirect(PAGES_AT_ONCE * PAGE_BYTES);
        for (int page = 0; page < PAGES_AT_ONCE; page++) {
          free.add(slab.slice(page * PAGE_BYTES, PAGE_BYTES));
        }
      } catch (OutOfMemoryError limit) {
        // Each refusal costs a full collection, so the pool stays as large as it is.
        atLimit = true;
      }
    }
    return free.poll();
  }

  synchronized void giveBack(Collection<ByteBuffer> pages) {
    free.addAll(pages);
  }
}
