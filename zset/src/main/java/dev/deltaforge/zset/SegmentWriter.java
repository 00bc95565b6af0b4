package dev.deltaforge.zset;

import dev.deltaforge.api.codec.RowWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/** Writes one segment from rows in strictly ascending order, holding one chunk in memory. */
public final class SegmentWriter {
  static final int CHUNK_BYTES = 256 << 10;

  private static final int LONG_PREFIX = 1 << 10;
  private static final int LONGEST_CHUNK_BYTES = 8 << 20;

  private final SegmentFile file;
  private final Layout layout;
  private final int id = ThreadLocalRandom.current().nextInt();
  private final Blocks blocks = new Blocks(id);
  private final Digest.Sum digest = new Digest.Sum();
  private final RowWriter last = new RowWriter();

  /** Packed blocks, and from {@link #blockStart} on the rows of the open one. */
  private final RowWriter chunk = new RowWriter();

  private final List<BlockIndex.Entry> blocksOfChunk = new ArrayList<>();
  private final List<BlockIndex.Entry> chunks = new ArrayList<>();
  private byte[] separator;
  private boolean blockRetracts;
  private long longSeparatorBytes;
  private int blockStart;
  private int blockRows;
  private int firstPartition;
  private long entries;
  private long bytes;

  SegmentWriter(SegmentFile file, Layout layout) {
    this.file = file;
    this.layout = layout;
  }

  /** Appends the row that {@code cursor} stands on. */
  public void add(Cursor cursor) {
    add(cursor.row(), cursor.length(), cursor.weight());
  }

  /** Appends a row, which starts with its partition. */
  public void add(byte[] row, int length, long weight) {
    int shared = Cursor.common(last.bytes(), 0, last.length(), row, 0, length);
    if (weight == 0
        || shared == length
        || (shared < last.length() && (row[shared] & 0xFF) < (last.bytes()[shared] & 0xFF))) {
      throw new IllegalArgumentException(
          "Row %d for %s is out of order or has no weight.".formatted(entries, file.path()));
    }
    if (entries++ == 0) {
      firstPartition = Partitions.of(row);
    }
    endWhatIsFull(shared);
    // A lookup reads a whole block, so small rows share none with a large one, unless that helps
    // to compress them.
    if (length >= layout.blockBytes
        && layout.compression == Compression.NONE
        && blockRows > 0
        && shared < LONG_PREFIX) {
      endBlock();
    }
    boolean startsBlock = blockRows == 0;
    if (startsBlock) {
      separator = Arrays.copyOf(row, shared + 1);
    }
    Varints.writeRow(chunk, row, 0, length, startsBlock ? 0 : shared, weight);
    last.truncate(shared).writeBytes(row, shared, length);
    blockRows++;
    blockRetracts |= weight < 0;
    if (layout.hasDigest()) {
      digest.add(row, length, weight);
    }
    if (length < LONG_PREFIX) {
      endWhatIsFull(0);
    }
  }

  /**
   * A new block repeats what its first row shares with the row before, and so does its line in the
   * index, and a new chunk's in the root. So beside a long shared prefix both are made larger. Else
   * the root, which is read whole, would hold a long key again for every few of its rows.
   */
  private void endWhatIsFull(int sharedByNext) {
    long prefix = sharedByNext < LONG_PREFIX ? 0 : sharedByNext;
    if (chunk.length() - blockStart >= Math.max(layout.blockBytes, 4 * prefix)) {
      endBlock();
      if (chunk.length() + longSeparatorBytes
          >= Math.max(CHUNK_BYTES, Math.min(64 * prefix, LONGEST_CHUNK_BYTES))) {
        endChunk();
      }
    }
  }

  /** Returns about how many bytes the segment has so far. */
  public long size() {
    return bytes + (chunk.length() - blockStart < layout.blockBytes ? blockStart : chunk.length());
  }

  /** Ends the segment, and returns it unless it has no rows. */
  public Optional<Segment> finish() {
    if (entries == 0) {
      return Optional.empty();
    }
    if (blockRows > 0) {
      endBlock();
    }
    if (chunk.length() > 0) {
      endChunk();
    }
    int rootSize = BlockIndex.pack(chunks, blocks, chunk);
    return Optional.of(
        new Segment(
            file.path(),
            id,
            file.append(chunk),
            rootSize,
            firstPartition,
            Partitions.of(last.bytes()),
            entries,
            bytes + rootSize,
            digest.digest()));
  }

  private void endBlock() {
    Compression wanted = blockRetracts ? layout.interim : layout.compression;
    int size = blocks.pack(chunk, blockStart, blockRows, wanted);
    blocksOfChunk.add(new BlockIndex.Entry(separator, blockStart, size));
    longSeparatorBytes += separator.length > LONG_PREFIX ? separator.length : 0;
    blockRetracts = false;
    blockRows = 0;
    blockStart = chunk.length();
  }

  private void endChunk() {
    int indexAt = chunk.length();
    blocksOfChunk.replaceAll(
        entry -> new BlockIndex.Entry(entry.separator(), indexAt - entry.offset(), entry.size()));
    int indexSize = BlockIndex.pack(blocksOfChunk, blocks, chunk);
    long offset = file.append(chunk);
    chunks.add(new BlockIndex.Entry(blocksOfChunk.get(0).separator(), offset + indexAt, indexSize));
    bytes += chunk.length();
    chunk.truncate(0);
    blockStart = 0;
    blocksOfChunk.clear();
    longSeparatorBytes = 0;
  }

  /** How a segment trades the cost of a lookup against its size. */
  public enum Layout {
    /** Small blocks, lightly compressed, for short rows that are looked up often. */
    PROBED(4 << 10, Compression.LZ4, Compression.LZ4),
    /** Larger blocks, well compressed if they will last, for long rows that are seldom read. */
    BULKY(16 << 10, Compression.ZSTD, Compression.LZ4),
    /** Small blocks as they are, for long rows that are mostly never read, and soon deleted. */
    PASSING(8 << 10, Compression.NONE, Compression.NONE);

    final int blockBytes;
    final Compression compression;

    /** For a block with a retraction, which lookups will pass often until compaction cancels it. */
    final Compression interim;

    Layout(int blockBytes, Compression compression, Compression interim) {
      this.interim = interim;
      this.blockBytes = blockBytes;
      this.compression = compression;
    }

    /**
     * Returns whether a segment records the digest of its rows. {@link #PASSING} rows belong to a
     * batch and to no Z-set, so no audit adds them up, and the checksums of their blocks protect
     * them.
     */
    boolean hasDigest() {
      return this != PASSING;
    }
  }
}
