package dev.deltaforge.formats.marker;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.engine.batch.PartLayout;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.io.FileIO;
import java.nio.ByteBuffer;

/**
 * The fingerprints of one segment with their weights, as an open-addressing hash table. A slot is a
 * fingerprint whose last byte is replaced by the weight, which is never 0. Immutable.
 */
final class FingerprintTable {
  private static final double LOAD_FACTOR = 0.7;

  private final long[] slots;

  FingerprintTable(Segment segment, Shape key, FileIO files) {
    slots = new long[Math.toIntExact(bytesFor(segment) / Long.BYTES)];
    RowReader in = new RowReader();
    try (SegmentReader reader = new SegmentReader(files)) {
      for (Cursor row = reader.cursor(segment); row.next(); ) {
        key.skip(in.reset(row.row(), Partitions.PREFIX));
        ByteBuffer fingerprint = ByteBuffer.wrap(row.row(), in.position(), PartLayout.FINGERPRINT);
        add(fingerprint.getLong(), fingerprint.getLong(), row.weight());
      }
    }
  }

  static long bytesFor(Segment segment) {
    return PartLayout.FINGERPRINT * ((long) (segment.entries() / LOAD_FACTOR) + 1);
  }

  /** Returns the sum of the weights of the rows that have this fingerprint. */
  int weightOf(long firstHalf, long secondHalf) {
    int weight = 0;
    for (int at = homeOf(firstHalf); slots[at + 1] != 0; at = after(at)) {
      if (slots[at] == firstHalf && (slots[at + 1] ^ secondHalf) >>> Byte.SIZE == 0) {
        weight += (byte) slots[at + 1];
      }
    }
    return weight;
  }

  private void add(long firstHalf, long secondHalf, long weight) {
    if (weight != (byte) weight) {
      throw new DeltaForgeException(ErrorCode.UNAVAILABLE, "A fingerprint weighs " + weight + ".");
    }
    int at = homeOf(firstHalf);
    while (slots[at + 1] != 0) {
      at = after(at);
    }
    slots[at] = firstHalf;
    slots[at + 1] = (secondHalf & ~0xFFL) | (weight & 0xFF);
  }

  private int homeOf(long firstHalf) {
    return 2 * (int) (((firstHalf >>> Integer.SIZE) * (slots.length / 2)) >>> Integer.SIZE);
  }

  private int after(int at) {
    return at + 2 == slots.length ? 0 : at + 2;
  }
}
