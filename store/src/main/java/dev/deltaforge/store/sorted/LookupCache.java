package dev.deltaforge.store.sorted;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps the parsed indexes and the decompressed blocks of segments in memory from one run to the
 * next, within a budget. Thread-safe.
 *
 * <p>It is keyed by {@link Segment}, which names immutable bytes, and it takes only blocks that
 * passed their checksum. So nothing in it can go stale, and any of it may be dropped at any time.
 *
 * <p>Every run looks up keys all over the same sets, which is the worst case for LRU. So when the
 * budget is full, segments that recent runs did not use go first, and after them the largest. A
 * lookup reads one block of each segment whatever its size, so a small segment's bytes are hit most
 * often. A segment that is larger than all those in a full cache is read from its file.
 */
public final class LookupCache {
  /** Keeps nothing. */
  public static final LookupCache NONE = new LookupCache(0);

  /** A segment that this many runs in a row did not use has probably been compacted away. */
  private static final int IDLE_RUNS = 2;

  /** About what the objects of an empty {@link Region} take, with its key. */
  private static final int REGION_BYTES = 512;

  private static final int DEFAULT_HEAP_SHARE = 8;

  private final long budgetBytes;
  private final Map<Key, Region> regions = new ConcurrentHashMap<>();

  // These are guarded by this.
  private final NavigableSet<Region> bySize =
      new TreeSet<>(
          Comparator.<Region>comparingDouble(region -> region.size)
              .thenComparingLong(region -> region.serial));
  private final Queue<Region> idle = new ArrayDeque<>();
  private long usedBytes;
  private long serials;
  private Object lastRun;

  private volatile long run;

  /** What is kept of a segment. Each kind competes for room by its own size. */
  enum Kind {
    INDEXES(1.0 / 64),
    BLOCKS(1);

    private final double shareOfSegment;

    Kind(double shareOfSegment) {
      this.shareOfSegment = shareOfSegment;
    }
  }

  private record Key(Segment segment, Kind kind) {
    /** Returns about how many bytes it would take to keep all of it, for each partition. */
    double size() {
      return kind.shareOfSegment * segment.bytesPerPartition();
    }
  }

  /** All that is kept under one key, by offset in the file. It is evicted as a whole. */
  private static final class Region {
    final Key key;
    final double size;
    final long serial;
    final Map<Long, Object> byOffset = new ConcurrentHashMap<>();
    long bytes;
    volatile long lastUsed;

    Region(Key key, long serial) {
      this.key = key;
      this.size = key.size();
      this.serial = serial;
    }
  }

  public LookupCache(long budgetBytes) {
    this.budgetBytes = budgetBytes;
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
    idle.clear();
    bySize.descendingSet().stream().filter(this::isIdle).forEach(idle::add);
  }

  /** Drops everything. Cursors that are open go on from the files. */
  public synchronized void clear() {
    while (!bySize.isEmpty()) {
      evict(bySize.last());
    }
    idle.clear();
  }

  /** Returns about how much of the heap it takes, which is never more than its budget. */
  public synchronized long usedBytes() {
    return usedBytes;
  }

  <T> View<T> view(Segment segment, Kind kind) {
    return new View<>(new Key(segment, kind));
  }

  /** One cursor's access to one kind of data of its segment. For one thread. */
  final class View<T> {
    private final Key key;
    private Region region;
    private boolean refused = budgetBytes == 0;

    private View(Key key) {
      this.key = key;
      region = refused ? null : regions.get(key);
      if (region != null && region.lastUsed != run) {
        region.lastUsed = run;
      }
    }

    /** Returns what is kept for that offset in the file, or null. */
    @SuppressWarnings("unchecked") // Each kind has one type of value.
    T get(long offset) {
      return region == null ? null : (T) region.byOffset.get(offset);
    }

    /** Returns whether it is worth making a value to {@link #put}. */
    boolean accepts() {
      return !refused;
    }

    /**
     * Keeps a value that takes so many bytes, if there is room and the offset still holds {@code
     * old}, which may be null. After one refusal this view does not ask again.
     */
    void put(long offset, T old, T value, int moreBytes) {
      if (refused) {
        return;
      }
      synchronized (LookupCache.this) {
        region = regions.get(key);
        if (get(offset) != old) {
          return;
        }
        long needed = moreBytes + (region == null ? REGION_BYTES : 0);
        refused = !makeRoom(needed, key);
        if (!refused) {
          region = region == null ? newRegion(key) : region;
          region.byOffset.put(offset, value);
          region.bytes += needed;
          usedBytes += needed;
        }
      }
    }
  }

  private Region newRegion(Key key) {
    Region region = new Region(key, serials++);
    region.lastUsed = run;
    regions.put(key, region);
    bySize.add(region);
    return region;
  }

  /** Evicts what is worth less than {@code wanted} until the bytes fit, but never its own region. */
  private boolean makeRoom(long bytes, Key wanted) {
    while (bytes > budgetBytes - usedBytes) {
      Region unused = idle.poll();
      if (unused != null) {
        if (isIdle(unused) && !unused.key.equals(wanted)) {
          evict(unused);
        }
      } else if (!bySize.isEmpty() && bySize.last().size > wanted.size()) {
        evict(bySize.last());
      } else {
        return false;
      }
    }
    return true;
  }

  private boolean isIdle(Region region) {
    return run - region.lastUsed > IDLE_RUNS;
  }

  private void evict(Region region) {
    if (bySize.remove(region)) {
      regions.remove(region.key);
      region.byOffset.clear();
      usedBytes -= region.bytes;
    }
  }
}
