package dev.deltaforge.zset;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Decompressed blocks of one segment. They never change, so cursors search them in place.
 *
 * <p>A block is kept when it is read for the second time. So a process that makes a single run
 * fills no memory, and neither do scattered lookups in a large segment.
 */
final class CachedBlocks extends BlockCache.Entry {
  private static final int LARGEST_BLOCK = (1 << 16) - 1;
  private static final int OBJECT_BYTES = 32;
  private static final byte[] READ_ONCE = {};

  private final BlockCache cache;
  private final Map<Integer, byte[][]> byChunk = new HashMap<>();

  CachedBlocks(BlockCache cache) {
    this.cache = cache;
  }

  /** Returns the block, or null if it is not kept. */
  synchronized byte[] get(int chunk, int block) {
    byte[][] blocks = byChunk.get(chunk);
    return blocks == null || blocks[block] == READ_ONCE ? null : blocks[block];
  }

  /** Notes that a block was read from the file. Returns false if the cache has no room for more. */
  boolean offer(int chunk, int blocksInChunk, int block, byte[] rows, int size) {
    if (size > LARGEST_BLOCK) {
      return true;
    }
    long bytes = OBJECT_BYTES + (long) Long.BYTES * blocksInChunk;
    return (knows(chunk) || cache.grow(this, bytes, () -> addChunk(chunk, blocksInChunk)))
        && (!wasReadOnce(chunk, block)
            || cache.grow(this, OBJECT_BYTES + size, put(chunk, block, Arrays.copyOf(rows, size))));
  }

  @Override
  double shareOfSegment() {
    return 1;
  }

  @Override
  synchronized void drop() {
    byChunk.clear();
  }

  private synchronized boolean wasReadOnce(int chunk, int block) {
    byte[][] blocks = byChunk.get(chunk);
    if (blocks != null && blocks[block] == null) {
      blocks[block] = READ_ONCE;
      return false;
    }
    return blocks != null && blocks[block] == READ_ONCE;
  }

  private Runnable put(int chunk, int block, byte[] rows) {
    return () -> {
      synchronized (this) {
        byChunk.get(chunk)[block] = rows;
      }
    };
  }

  private synchronized boolean knows(int chunk) {
    return byChunk.containsKey(chunk);
  }

  private synchronized void addChunk(int chunk, int blocks) {
    byChunk.putIfAbsent(chunk, new byte[blocks][]);
  }
}
