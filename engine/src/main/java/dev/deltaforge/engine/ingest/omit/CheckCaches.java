package dev.deltaforge.engine.ingest.omit;

import dev.deltaforge.store.Store;
import dev.deltaforge.store.sorted.LookupCache;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory that all the checks of one process share.
 *
 * @param pages of the fingerprints of a remote store
 * @param blocks of the fingerprints of a local store, whose pages the operating system caches
 * @param budget the bytes that are left for uploads' claims and filters
 */
public record CheckCaches(
    RecentWrites recent, PageCache pages, LookupCache blocks, AtomicLong budget) {
  /** Takes at most an eighth of the heap. For a local store, half of that lies outside it. */
  public static CheckCaches of(Store store, boolean isRemote, long heapBytes) {
    return new CheckCaches(
        new RecentWrites(store, heapBytes / 32),
        new PageCache(store.storage(), isRemote ? heapBytes / 16 : 0),
        new LookupCache(isRemote ? 0 : heapBytes / 16),
        new AtomicLong(heapBytes / 32));
  }
}
