package dev.deltaforge.formats.marker;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.engine.batch.PartLayout;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SegmentCursor;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.io.FileIO;
import java.nio.ByteBuffer;
import java.util.PrimitiveIterator;
import java.util.stream.LongStream;

/**
 * The fingerprints that one segment has in some partitions, with their weights, as an
 * open-addressing hash table. A slot is a fingerprint whose last byte is replaced by the weight,
 * which is never 0. Immutable.
 */
final class FingerprintTable {
  private static final double LOAD_FACTOR = 0.75;

  /** The filter takes a byte for each slot, and lets about one absent fingerprint in 60 pass. */
  private static final int SLOTS_A_FILTER_WORD = 8;

  private final long[] slots;

  /**
   * A Bloom filter that has all bits of a fingerprint in one word. Nearly every lookup misses in
   * all segments but one, and a miss is the longest search of the slots.
   */
  private final long[] filter;

  /** The rows of a segment from one of its partitions to another, inclusive. */
  record Source(Segment segment, int first, int last) {
    /** Returns about how many bytes of the file those rows take. */
    long fileBytes() {
      return (long) (share() * segment.bytes());
    }

    /** Returns about how large their table is. */
    long tableBytes() {
      return (PartLayout.FINGERPRINT + Long.BYTES / SLOTS_A_FILTER_WORD) * slotsFor(entries());
    }

    private long entries() {
      return (long) (share() * segment.entries());
    }

    private double share() {
      return (last - first + 1.0) / (segment.lastPartition() - segment.firstPartition() + 1);
    }
  }

  FingerprintTable(Source source, Shape key, FileIO files) {
    LongStream.Builder read = LongStream.builder();
    long count = 0;
    RowReader in = new RowReader();
    byte[] start = new byte[Partitions.PREFIX];
    Partitions.set(start, source.first);
    try (SegmentReader reader = new SegmentReader(files)) {
      SegmentCursor row = reader.cursor(source.segment);
      for (boolean isOnRow = row.seek(start, start.length) >= 0;
          isOnRow && Partitions.of(row.row()) <= source.last;
          isOnRow = row.next()) {
        if (row.weight() != (byte) row.weight()) {
          throw new DeltaForgeException(
              ErrorCode.UNAVAILABLE, "A fingerprint weighs " + row.weight() + ".");
        }
        key.skip(in.reset(row.row(), Partitions.PREFIX));
        ByteBuffer fingerprint = ByteBuffer.wrap(row.row(), in.position(), PartLayout.FINGERPRINT);
        read.add(fingerprint.getLong())
            .add((fingerprint.getLong() & ~0xFFL) | (row.weight() & 0xFF));
        count++;
      }
    }

    slots = new long[Math.toIntExact(2 * slotsFor(count))];
    filter = new long[slots.length / 2 / SLOTS_A_FILTER_WORD + 1];
    for (PrimitiveIterator.OfLong halves = read.build().iterator(); halves.hasNext(); ) {
      add(halves.nextLong(), halves.nextLong());
    }
  }

  private static long slotsFor(long entries) {
    return (long) (entries / LOAD_FACTOR) + 1;
  }

  /** Returns the sum of the weights of the rows that have this fingerprint. */
  int weightOf(long firstHalf, long secondHalf) {
    if ((bitsOf(firstHalf) & ~filter[wordOf(firstHalf)]) != 0) {
      return 0;
    }
    int weight = 0;
    for (int at = homeOf(firstHalf); slots[at + 1] != 0; at = after(at)) {
      if (slots[at] == firstHalf && (slots[at + 1] ^ secondHalf) >>> Byte.SIZE == 0) {
        weight += (byte) slots[at + 1];
      }
    }
    return weight;
  }

  private void add(long firstHalf, long weighedHalf) {
    filter[wordOf(firstHalf)] |= bitsOf(firstHalf);
    int at = homeOf(firstHalf);
    while (slots[at + 1] != 0) {
      at = after(at);
    }
    slots[at] = firstHalf;
    slots[at + 1] = weighedHalf;
  }

  private int wordOf(long firstHalf) {
    return homeOf(firstHalf) / 2 / SLOTS_A_FILTER_WORD;
  }

  /** A shift uses only the lowest six bits of its distance. */
  private static long bitsOf(long firstHalf) {
    int low = (int) firstHalf;
    return 1L << low | 1L << (low >>> 6) | 1L << (low >>> 12) | 1L << (low >>> 18);
  }

  private int homeOf(long firstHalf) {
    return 2 * (int) (((firstHalf >>> Integer.SIZE) * (slots.length / 2)) >>> Integer.SIZE);
  }

  private int after(int at) {
    return at + 2 == slots.length ? 0 : at + 2;
  }
}
