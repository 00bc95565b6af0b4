package dev.deltaforge.engine.ingest.omit;

import dev.deltaforge.store.Store;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory that all the checks of one process share.
 *
 * @param budget the bytes that are left for uploads' claims and filters
 */
public record CheckCaches(RecentWrites recent, PageCache pages, AtomicLong budget) {
  /** Takes at most an eighth of the heap, of which half is only for a remote store. */
  public static CheckCaches of(Store store, boolean isRemote, long heapBytes) {
    return new CheckCaches(
        new RecentWrites(store, heapBytes / 32),
        new PageCache(store.storage(), isRemote ? heapBytes / 16 : 0),
        new AtomicLong(heapBytes / 32));
  }
}
