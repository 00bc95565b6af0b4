package dev.deltaforge.formats.marker;

import com.dynatrace.hash4j.hashing.Hasher64;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.marker.FingerprintLookup.Kept;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SegmentCursor;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.io.FileIO;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.stream.LongStream;

/**
 * The fingerprints that one segment has in some partitions, with their weights, as an
 * open-addressing hash table. A slot is a fingerprint whose last byte is replaced by the weight,
 * which is never 0. Immutable.
 *
 * <p>In a table by key, a slot is a hash of the key, the weight with the end of the result's hash,
 * the start of that hash, and the fingerprint.
 */
final class FingerprintTable {
  private static final double LOAD_FACTOR = 0.75;

  /** The filter takes a byte for each slot, and lets about one absent fingerprint in 60 pass. */
  private static final int SLOTS_A_FILTER_WORD = 8;

  private static final int LONGS_BY_KEY = 5;

  private final int width;
  private final long[] slots;

  /**
   * A Bloom filter that has all bits of a fingerprint in one word. Nearly every lookup misses in
   * all segments but one, and a miss is the longest search of the slots.
   */
  private final long[] filter;

  /** The rows of a segment from one of its partitions to another, inclusive. */
  record Source(Segment segment, int first, int last, boolean byKey) {
    int width() {
      return byKey ? LONGS_BY_KEY : 2;
    }

    /** Returns about how many bytes of the file those rows take. */
    long fileBytes() {
      return (long) (share() * segment.bytes());
    }

    /** Returns about how large their table is. */
    long tableBytes() {
      return (width() * Long.BYTES + Long.BYTES / SLOTS_A_FILTER_WORD) * slotsFor(entries());
    }

    private long entries() {
      return (long) (share() * segment.entries());
    }

    private double share() {
      return (last - first + 1.0) / (segment.lastPartition() - segment.firstPartition() + 1);
    }
  }

  FingerprintTable(Source source, Shape key, Hasher64 keyHash, FileIO files) {
    width = source.width();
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
        int keyEnd = in.position();
        ByteBuffer rest = ByteBuffer.wrap(row.row(), keyEnd, row.length() - keyEnd);
        long weight = row.weight() & 0xFF;
        if (!source.byKey) {
          read.add(rest.getLong()).add((rest.getLong() & ~0xFFL) | weight);
          count++;
        } else if (rest.remaining() >= Kept.BYTES + Long.BYTES) {
          Kept kept = Kept.readFrom(rest);
          read.add(
                  keyHash.hashBytesToLong(row.row(), Partitions.PREFIX, keyEnd - Partitions.PREFIX))
              .add(kept.secondOfResult() | weight)
              .add(kept.firstOfResult())
              .add(kept.firstHalf())
              .add(kept.secondHalf());
          count++;
        }
      }
    }

    slots = new long[Math.toIntExact(width * slotsFor(count))];
    filter = new long[slots.length / width / SLOTS_A_FILTER_WORD + 1];
    for (PrimitiveIterator.OfLong halves = read.build().iterator(); halves.hasNext(); ) {
      add(halves);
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

  /** Adds the weights of the rows that have a key with this hash. */
  void addWeights(long keyHash, Map<Kept, Integer> weights) {
    if ((bitsOf(keyHash) & ~filter[wordOf(keyHash)]) != 0) {
      return;
    }
    for (int at = homeOf(keyHash); slots[at + 1] != 0; at = after(at)) {
      if (slots[at] == keyHash) {
        var kept = new Kept(slots[at + 3], slots[at + 4], slots[at + 2], slots[at + 1] & ~0xFFL);
        weights.merge(kept, (int) (byte) slots[at + 1], Integer::sum);
      }
    }
  }

  private void add(PrimitiveIterator.OfLong slot) {
    long firstHalf = slot.nextLong();
    filter[wordOf(firstHalf)] |= bitsOf(firstHalf);
    int at = homeOf(firstHalf);
    while (slots[at + 1] != 0) {
      at = after(at);
    }
    slots[at] = firstHalf;
    for (int i = 1; i < width; i++) {
      slots[at + i] = slot.nextLong();
    }
  }

  private int wordOf(long firstHalf) {
    return homeOf(firstHalf) / width / SLOTS_A_FILTER_WORD;
  }

  /** A shift uses only the lowest six bits of its distance. */
  private static long bitsOf(long firstHalf) {
    int low = (int) firstHalf;
    return 1L << low | 1L << (low >>> 6) | 1L << (low >>> 12) | 1L << (low >>> 18);
  }

  private int homeOf(long firstHalf) {
    return width * (int) (((firstHalf >>> Integer.SIZE) * (slots.length / width)) >>> Integer.SIZE);
  }

  private int after(int at) {
    return at + width == slots.length ? 0 : at + width;
  }
}
