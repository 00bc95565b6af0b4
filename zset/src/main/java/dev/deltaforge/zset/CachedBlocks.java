package dev.deltaforge.zset;

import static dev.deltaforge.zset.CachedBlocks.PagePool.PAGE_BYTES;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decompressed blocks of one segment, laid end to end on pages. A reader gets a copy, made under
 * this object's lock, so the pages can go to another segment as soon as they are dropped.
 *
 * <p>A block is kept when it is read for the second time. So a process that makes a single run
 * fills no memory, and neither do scattered lookups in a large segment.
 */
final class CachedBlocks extends BlockCache.Entry {
  private static final int SIZE_BITS = 16;
  private static final int LARGEST_BLOCK = (1 << SIZE_BITS) - 1;
  private static final int CHUNK_OBJECT_BYTES = 80;

  // A block's slot holds one of these, or else its position on the pages and its size.
  private static final long NEVER_READ = 0;
  private static final long READ_ONCE = -1;

  private final BlockCache cache;
  private final Map<Integer, long[]> slotsByChunk = new HashMap<>();
  private final List<ByteBuffer> pages = new ArrayList<>();
  private long end;

  CachedBlocks(BlockCache cache) {
    this.cache = cache;
  }

  /** Returns the size of the block, having copied it if it fits; or 0 if it is not kept. */
  synchronized int copy(int chunk, int block, byte[] into) {
    long[] slots = slotsByChunk.get(chunk);
    if (slots == null || slots[block] <= 0) {
      return 0;
    }
    int size = (int) slots[block] & (1 << SIZE_BITS) - 1;
    if (size <= into.length) {
      long position = slots[block] >>> SIZE_BITS;
      for (int done = 0, part; done < size; done += part, position += part) {
        part = Math.min(size - done, PAGE_BYTES - inPage(position));
        pageAt(position).get(inPage(position), into, done, part);
      }
    }
    return size;
  }

  /** Notes that a block was read from the file. Returns false if the cache has no room for more. */
  boolean offer(int chunk, int blocksInChunk, int block, byte[] rows, int size) {
    if (size > LARGEST_BLOCK) {
      return true;
    }
    if (!knows(chunk)) {
      long bytes = CHUNK_OBJECT_BYTES + (long) Long.BYTES * blocksInChunk;
      if (!cache.grow(this, bytes, () -> addChunk(chunk, blocksInChunk))) {
        return false;
      }
    }
    while (!tryToNote(chunk, block, rows, size)) {
      ByteBuffer page = cache.pages().take();
      if (page == null) {
        return false;
      } else if (!cache.grow(this, PAGE_BYTES, () -> addPage(page))) {
        cache.pages().giveBack(List.of(page));
        return false;
      }
    }
    return true;
  }

  @Override
  double shareOfSegment() {
    return 1;
  }

  @Override
  synchronized void drop() {
    slotsByChunk.clear();
    cache.pages().giveBack(pages);
    pages.clear();
  }

  /** Returns false if it takes another page. */
  private synchronized boolean tryToNote(int chunk, int block, byte[] rows, int size) {
    long[] slots = slotsByChunk.get(chunk);
    if (slots == null || slots[block] > 0) {
      // The entry was dropped, or another thread came first.
      return true;
    } else if (slots[block] == NEVER_READ) {
      slots[block] = READ_ONCE;
      return true;
    } else if (end + size > (long) pages.size() * PAGE_BYTES) {
      return false;
    }
    long start = end;
    for (int done = 0, part; done < size; done += part, end += part) {
      part = Math.min(size - done, PAGE_BYTES - inPage(end));
      pageAt(end).put(inPage(end), rows, done, part);
    }
    slots[block] = start << SIZE_BITS | size;
    return true;
  }

  private synchronized boolean knows(int chunk) {
    return slotsByChunk.containsKey(chunk);
  }

  private synchronized void addChunk(int chunk, int blocks) {
    slotsByChunk.putIfAbsent(chunk, new long[blocks]);
  }

  private synchronized void addPage(ByteBuffer page) {
    pages.add(page);
  }

  private ByteBuffer pageAt(long position) {
    return pages.get((int) (position / PAGE_BYTES));
  }

  private static int inPage(long position) {
    return (int) (position % PAGE_BYTES);
  }

  /**
   * Pages of memory outside the heap, which are used again and again. On the heap, the collector
   * would copy each cached block several times, which costs more than the cache saves. The pool
   * grows to the most pages that were ever in use at once, and is freed when it is collected.
   * Thread-safe.
   */
  static final class PagePool {
    static final int PAGE_BYTES = 8 << 10;

    private static final int PAGES_AT_ONCE = 32;

    private final Deque<ByteBuffer> free = new ArrayDeque<>();
    private long allocatedBytes;
    private volatile boolean atLimit;

    /** Returns how much direct memory the JVM allows in all. */
    static long limitBytes() {
      var options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
      long chosen = Long.parseLong(options.getVMOption("MaxDirectMemorySize").getValue());
      return chosen > 0 ? chosen : Runtime.getRuntime().maxMemory();
    }

    /**
     * Returns a page with any content, or null if the JVM allows no more direct memory. To touch
     * fresh memory is slow, so no lock is held meanwhile.
     */
    ByteBuffer take() {
      ByteBuffer page = poll();
      if (page != null || atLimit) {
        return page;
      }
      try {
        return add(ByteBuffer.allocateDirect(PAGES_AT_ONCE * PAGE_BYTES));
      } catch (OutOfMemoryError limit) {
        // Each refusal costs a full collection, so the pool stays as large as it is.
        atLimit = true;
        return poll();
      }
    }

    private synchronized ByteBuffer poll() {
      return free.poll();
    }

    private synchronized ByteBuffer add(ByteBuffer slab) {
      allocatedBytes += slab.capacity();
      for (int page = 0; page < PAGES_AT_ONCE; page++) {
        free.add(slab.slice(page * PAGE_BYTES, PAGE_BYTES));
      }
      return free.poll();
    }

    synchronized void giveBack(Collection<ByteBuffer> pages) {
      free.addAll(pages);
    }

    synchronized long allocatedBytes() {
      return allocatedBytes;
    }

    synchronized long freeBytes() {
      return (long) free.size() * PAGE_BYTES;
    }
  }
}
