package dev.deltaforge.zset;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.zset.BlockCache.CachedIndexes;
import dev.deltaforge.zset.io.OpenFile;

/** Reads the blocks of one segment, and returns none that fails its checksum. */
final class BlockReader {
  /** Few chunks are longer than this: a chunk ends with the block that fills it. */
  static final int LONG_CHUNK = SegmentWriter.CHUNK_BYTES + (40 << 10);

  /** A read from HDFS costs as much as 300 KB more of it, so a longer one would gain little. */
  private static final int MOST_CHUNKS = 8;

  private final SegmentReader reader;
  private final Segment segment;
  private final int atOnce;
  private byte[] rows = {};
  private boolean readsAhead;
  private int lastChunk = -1;

  /**
   * It is handed on with the buffers, since a batch has many short segments that are read alike.
   */
  private int chunksAtOnce;

  // Either is null if the cache has no room for it.
  private final CachedIndexes cachedIndexes;
  private final CachedBlocks cachedBlocks;
  private boolean cacheIsFull;

  // The bytes last read from the file.
  private byte[] window = {};
  private long windowOffset;
  private int windowSize;

  /** An index is read together with what it lists, if that takes at most {@code atOnce} bytes. */
  BlockReader(SegmentReader reader, Segment segment, int atOnce) {
    this(reader, segment, atOnce, BlockCache.NONE);
  }

  BlockReader(SegmentReader reader, Segment segment, int atOnce, BlockCache cache) {
    this.cachedIndexes = cache.entry(segment, CachedIndexes.class, CachedIndexes::new);
    this.cachedBlocks = cache.entry(segment, CachedBlocks.class, CachedBlocks::new);
    this.atOnce = atOnce;
    this.reader = reader;
    this.segment = segment;
  }

  BlockIndex readRoot() {
    reader.checkPresent(segment.file());
    long start = segment.rootOffset() + segment.rootSize() - segment.bytes();
    return readIndex(start, segment.rootOffset(), segment.rootSize());
  }

  /** Returns the index of the root's n-th chunk. */
  BlockIndex readChunk(BlockIndex root, int n) {
    long offset = root.offset(n);
    long start = Math.max(offset - Math.min(segment.bytes(), LONG_CHUNK), 0);
    start = Math.max(start, n == 0 ? 0 : endOf(root, n - 1));
    if (readsAhead && !holds(offset, root.bytes(n))) {
      chunksAtOnce = n == lastChunk + 1 ? Math.min(MOST_CHUNKS, Math.max(1, 4 * chunksAtOnce)) : 1;
      int last = n;
      // Another segment's bytes may lie between two chunks.
      while (last + 1 < Math.min(root.size(), n + chunksAtOnce)
          && endOf(root, last + 1) - start <= (last + 3L - n) * LONG_CHUNK) {
        last++;
      }
      if (last > n) {
        fill(start, (int) (endOf(root, last) - start));
      }
    }
    lastChunk = n;
    return readIndex(start, offset, root.bytes(n));
  }

  private static long endOf(BlockIndex root, int chunk) {
    return root.offset(chunk) + root.bytes(chunk);
  }

  /** Has it read several chunks at once while one after another is wanted, and returns it. */
  BlockReader readingAhead() {
    readsAhead = true;
    return this;
  }

  /** Appends the root's n-th chunk as it is, its index last, having checked each block. */
  void copyChunk(BlockIndex root, int n, RowWriter out) {
    BlockIndex chunk = readChunk(root, n);
    for (int block = 0; block < chunk.size(); block++) {
      long toIndex = chunk.offset(block);
      copy(root.offset(n) - toIndex, chunk.bytes(block), (int) toIndex + root.bytes(n), out);
    }
    copy(root.offset(n), root.bytes(n), root.bytes(n), out);
  }

  /**
   * Appends a block of that chunk as it is, and returns its raw size, or 0 if that is too small.
   */
  int copyBlock(
      BlockIndex root, int n, BlockIndex chunk, int block, long leastSize, RowWriter out) {
    int size = chunk.bytes(block);
    int at = load(root.offset(n) - chunk.offset(block), size, size);
    int rawSize = Blocks.rawSize(window, at, size);
    if (rawSize < leastSize) {
      return 0;
    }
    out.writeBytes(window, at, at + size);
    return rawSize;
  }

  private void copy(long offset, int size, int ahead, RowWriter out) {
    int at = load(offset, size, ahead);
    out.writeBytes(window, at, at + size);
  }

  /** Reads an index whose blocks probably lie between {@code start} and itself. */
  private BlockIndex readIndex(long start, long offset, int size) {
    BlockIndex cached = cachedIndexes == null ? null : cachedIndexes.get(offset);
    if (cached != null) {
      return cached;
    }
    if (offset - start <= atOnce && !holds(offset, size)) {
      fill(start, (int) (offset - start) + size);
    }
    int at = load(offset, size, size);
    byte[] raw = new byte[reader.allow(Blocks.rawSize(window, at, size))];
    Blocks.unpack(window, at, size, raw);
    BlockIndex index = new BlockIndex(raw);
    if (cachedIndexes != null) {
      cachedIndexes.offer(offset, index);
    }
    return index;
  }

  /**
   * Puts a block of the root's n-th chunk into {@link #rows}, and returns its raw size. A read from
   * the file takes in the blocks up to {@code last}.
   */
  int readRows(BlockIndex root, int n, BlockIndex chunk, int block, int last) {
    int rawSize = cachedBlocks == null ? 0 : cachedBlocks.copy(n, block, rows);
    if (rawSize > rows.length) {
      makeRoom(rawSize);
      rawSize = cachedBlocks.copy(n, block, rows);
    }
    if (rawSize > 0) {
      return rawSize;
    }
    int size = chunk.bytes(block);
    int ahead = (int) (chunk.offset(block) - chunk.offset(last)) + chunk.bytes(last);
    int at = load(root.offset(n) - chunk.offset(block), size, ahead);
    rawSize = Blocks.rawSize(window, at, size);
    makeRoom(rawSize);
    Blocks.unpack(window, at, size, rows);
    if (cachedBlocks != null && !cacheIsFull) {
      cacheIsFull = !cachedBlocks.offer(n, chunk.size(), block, rows, rawSize);
    }
    return rawSize;
  }

  private void makeRoom(int rawSize) {
    if (rawSize > rows.length) {
      rows = new byte[reader.allow(rawSize) + rawSize / 8];
    }
  }

  void takeBuffersOf(BlockReader other) {
    rows = other.rows;
    window = other.window;
    chunksAtOnce = other.chunksAtOnce;
    other.rows = new byte[0];
    other.window = new byte[0];
    other.windowSize = 0;
  }

  long bufferBytes() {
    return (long) rows.length + window.length;
  }

  byte[] rows() {
    return rows;
  }

  /** Brings a block into the window, verifies its checksum, and returns where it starts there. */
  private int load(long offset, int size, int ahead) {
    if (!holds(offset, size)) {
      fill(offset, ahead);
    }
    for (boolean retried = false; !passesChecksum(offset, size); retried = true) {
      if (retried || !file().distrust()) {
        throw new DamagedFileException(
            segment.file(), "the block at byte " + offset + " fails its checksum");
      }
      fill(offset, size);
    }
    return (int) (offset - windowOffset);
  }

  private boolean holds(long offset, int size) {
    return windowOffset <= offset && offset + size <= windowOffset + windowSize;
  }

  private boolean passesChecksum(long offset, int size) {
    return Blocks.passesChecksum(window, (int) (offset - windowOffset), size, segment.id());
  }

  private void fill(long offset, int size) {
    if (size > window.length) {
      window = new byte[reader.allow(size) + size / 8];
    }
    windowSize = 0;
    file().read(offset, window, 0, size);
    windowOffset = offset;
    windowSize = size;
    reader.count(size);
  }

  private OpenFile file() {
    return reader.file(segment.file());
  }
}
