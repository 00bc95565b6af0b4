package dev.deltaforge.zset;

import dev.deltaforge.zset.CachedBlocks.PagePool;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Keeps the parsed indexes and the decompressed blocks of segments in memory from one run to the
 * next, within a budget. Thread-safe.
 *
 * <p>It is keyed by the whole {@link Segment}, whose random id and digest tell it from any other
 * under the same file name, and it takes only blocks that passed their checksum. So nothing in it
 * can go stale, and any of it may be dropped at any time.
 *
 * <p>Every run looks up keys all over the same Z-sets, which is the worst case for LRU. So when the
 * budget is full, segments that recent runs did not use go first, and after them the largest. A
 * lookup reads one block of each segment whatever its size, so a small segment's bytes are hit most
 * often. A segment that is larger than all those in a full cache is read from its file.
 */
public final class BlockCache {
  /** Keeps nothing. */
  public static final BlockCache NONE = new BlockCache(0);

  /** A segment that this many runs in a row did not use is the first to go from a full cache. */
  private static final int IDLE_RUNS = 2;

  /**
   * After this many it has probably been compacted away, and goes even if there is room. Otherwise
   * the cache of a small store would grow to its whole budget with segments that no longer exist.
   */
  private static final int FORGOTTEN_RUNS = 8;

  /** About what the objects of an empty {@link Entry} take, with its key. */
  private static final int ENTRY_BYTES = 512;

  private static final int DEFAULT_HEAP_SHARE = 8;

  private final long budgetBytes;
  private final PagePool pages = new PagePool();
  private final Set<String> filesOfRun = ConcurrentHashMap.newKeySet();
  private final Map<Key, Entry> entries = new ConcurrentHashMap<>();

  // These are guarded by this, which is locked before any entry and never after one.
  private final NavigableSet<Entry> bySize =
      new TreeSet<>(
          Comparator.<Entry>comparingDouble(entry -> entry.size)
              .thenComparingLong(entry -> entry.serial));
  private final Queue<Entry> idle = new ArrayDeque<>();
  private long usedBytes;
  private long serials;
  private Object lastRun;

  private volatile long run;

  private record Key(Segment segment, Class<?> kind) {}

  /** One kind of data of one segment. It grows as lookups need more, and is evicted as a whole. */
  abstract static class Entry {
    private Key key;
    private double size;
    private long serial;
    private long bytes;
    private volatile long lastUsed;

    /** Returns about how large all of this kind of data is, as a share of its segment. */
    abstract double shareOfSegment();

    /** Lets go of its data. Cursors may still use it, and must then find nothing. */
    abstract void drop();
  }

  /**
   * Starts an empty cache. Its budget is cut to half of the direct memory that the JVM allows,
   * because the network libraries fail if they find none left.
   */
  public BlockCache(long budgetBytes) {
    if (budgetBytes < 0) {
      throw new IllegalArgumentException(
          "A block cache cannot have %d bytes.".formatted(budgetBytes));
    }
    this.budgetBytes = budgetBytes == 0 ? 0 : Math.min(budgetBytes, PagePool.limitBytes() / 2);
  }

  /** Returns the budget of a process that runs tasks, unless its operator sets another. */
  public static long defaultBudgetBytes() {
    return Runtime.getRuntime().maxMemory() / DEFAULT_HEAP_SHARE;
  }

  /**
   * Says which run the coming lookups belong to. The cache measures idleness in runs, and counts
   * one whenever {@code name} differs from the last.
   */
  public synchronized void beginRun(Object name) {
    if (name.equals(lastRun)) {
      return;
    }
    lastRun = name;
    run++;
    filesOfRun.clear();
    idle.clear();
    for (Entry entry : bySize.descendingSet().stream().filter(this::isIdle).toList()) {
      if (run - entry.lastUsed > FORGOTTEN_RUNS) {
        evict(entry);
      } else {
        idle.add(entry);
      }
    }
  }

  /** Drops everything, but keeps the pages for reuse. Open cursors go on from the files. */
  public synchronized void clear() {
    while (!bySize.isEmpty()) {
      evict(bySize.last());
    }
    idle.clear();
  }

  /** Returns about how much it holds, which is never more than its budget. */
  public synchronized long usedBytes() {
    return usedBytes;
  }

  /** Returns how many runs it has counted. */
  public long runs() {
    return run;
  }

  public long budgetBytes() {
    return budgetBytes;
  }

  /** Returns the files that this run has opened. */
  Set<String> filesOfRun() {
    return filesOfRun;
  }

  PagePool pages() {
    return pages;
  }

  /** Returns the segment's entry of that kind, which may be new; or null if it has no room. */
  <T extends Entry> T entry(Segment segment, Class<T> kind, Function<BlockCache, T> create) {
    if (budgetBytes == 0) {
      return null;
    }
    Key key = new Key(segment, kind);
    Entry entry = entries.get(key);
    if (entry == null) {
      entry = admit(key, create.apply(this));
    } else if (entry.lastUsed != run) {
      entry.lastUsed = run;
    }
    return kind.cast(entry);
  }

  /**
   * Runs {@code growth}, which adds so many bytes to the entry, if room can be made for them.
   * Nothing is evicted meanwhile.
   */
  synchronized boolean grow(Entry entry, long bytes, Runnable growth) {
    if (entries.get(entry.key) != entry || !makeRoom(entry, bytes)) {
      return false;
    }
    entry.bytes += bytes;
    usedBytes += bytes;
    growth.run();
    return true;
  }

  private synchronized Entry admit(Key key, Entry entry) {
    Entry earlier = entries.get(key);
    if (earlier != null) {
      return earlier;
    }
    entry.key = key;
    entry.size = entry.shareOfSegment() * key.segment().bytesPerPartition();
    entry.serial = serials++;
    entry.lastUsed = run;
    if (!makeRoom(entry, ENTRY_BYTES)) {
      return null;
    }
    entry.bytes = ENTRY_BYTES;
    usedBytes += ENTRY_BYTES;
    entries.put(key, entry);
    bySize.add(entry);
    return entry;
  }

  /** Evicts entries that are worth less than {@code wanted} until the bytes fit. */
  private boolean makeRoom(Entry wanted, long bytes) {
    while (bytes > budgetBytes - usedBytes) {
      Entry unused = idle.poll();
      if (unused != null) {
        if (isIdle(unused) && unused != wanted) {
          evict(unused);
        }
      } else if (!bySize.isEmpty() && bySize.last().size > wanted.size) {
        evict(bySize.last());
      } else {
        return false;
      }
    }
    return true;
  }

  private boolean isIdle(Entry entry) {
    return run - entry.lastUsed > IDLE_RUNS;
  }

  private void evict(Entry entry) {
    if (bySize.remove(entry)) {
      entries.remove(entry.key);
      entry.drop();
      usedBytes -= entry.bytes;
    }
  }

  /** The parsed indexes of one segment, by their offset in its file. Thread-safe. */
  static final class CachedIndexes extends BlockCache.Entry {
    private final BlockCache cache;
    private final Map<Long, BlockIndex> byOffset = new ConcurrentHashMap<>();

    CachedIndexes(BlockCache cache) {
      this.cache = cache;
    }

    /** Returns the index, or null. */
    BlockIndex get(long offset) {
      return byOffset.get(offset);
    }

    void offer(long offset, BlockIndex index) {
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
}
