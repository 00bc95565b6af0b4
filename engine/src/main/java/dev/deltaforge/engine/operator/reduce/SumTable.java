package dev.deltaforge.engine.operator.reduce;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.reduce.FixedPoint;
import dev.deltaforge.engine.shuffle.Channel;
import dev.deltaforge.engine.shuffle.Weights;
import dev.deltaforge.zset.Partitions;
import java.util.Arrays;
import java.util.function.ObjLongConsumer;

/**
 * Adds up the rows of a built-in {@link Sum} at their sender, so that they need not be sorted. It
 * declines the rows of a key for which it has no room, and those whose sum would not fit a long. It
 * runs none of the job's code.
 */
final class SumTable implements Channel.HashAggregate {
  private static final Hasher64 HASH = Hashing.komihash5_0();
  private static final int LONGEST_ROW = 128;

  /** What an entry takes besides its key. */
  private static final int ENTRY_BYTES = 72;

  /** Once it is full, it stops looking unless it takes a row for each so many that it declines. */
  private static final int MISSES_PER_HIT = 3;

  private final Shape keyShape;
  private final FixedPoint values;
  private final RowReader in = new RowReader();

  /** Open addressing, at most half full. */
  private final Entry[] slots;

  private int size;
  private long bytes;
  private long missesLeft;

  /** The rows of one key whose values have one scale. */
  private static final class Entry {
    final byte[] routedKey;
    final int scale;
    long rows;
    long sum;
    long grossWeight;

    Entry(byte[] routedKey, int scale) {
      this.routedKey = routedKey;
      this.scale = scale;
    }
  }

  SumTable(Shape keyShape, FixedPoint values, int mostKeys) {
    this.keyShape = keyShape;
    this.values = values;
    slots = new Entry[2 * mostKeys];
    missesLeft = slots.length;
  }

  @Override
  public boolean offer(byte[] row, int length, long weight) {
    if (missesLeft == 0 || length > LONGEST_ROW) {
      return false;
    }
    keyShape.skip(in.reset(row, Partitions.PREFIX));
    int keyEnd = in.position();
    Entry entry = in.readLong() == 1 && values.tryToRead(in) ? find(row, keyEnd) : null;
    boolean isTaken = entry != null && tryToAdd(entry, weight);
    missesLeft += isTaken ? MISSES_PER_HIT : -1;
    return isTaken;
  }

  @Override
  public long bytes() {
    return bytes;
  }

  private boolean tryToAdd(Entry entry, long weight) {
    long all = values.unscaled() * weight;
    long sum = entry.sum + all;
    if (Math.multiplyHigh(values.unscaled(), weight) != all >> 63
        || ((entry.sum ^ sum) & (all ^ sum)) < 0) {
      return false;
    }
    entry.sum = sum;
    entry.rows = Weights.plus(entry.rows, weight);
    entry.grossWeight = Weights.plus(entry.grossWeight, Math.abs(weight));
    return true;
  }

  /** Returns the entry for the value that was just read, or null if there is no room for one. */
  private Entry find(byte[] row, int keyEnd) {
    int mask = slots.length - 1;
    int slot = ((int) HASH.hashBytesToLong(row, 0, keyEnd) + values.scale()) & mask;
    for (Entry entry; (entry = slots[slot]) != null; slot = (slot + 1) & mask) {
      if (entry.scale == values.scale()
          && Arrays.equals(entry.routedKey, 0, entry.routedKey.length, row, 0, keyEnd)) {
        return entry;
      }
    }
    if (size < slots.length / 2) {
      size++;
      bytes += ENTRY_BYTES + keyEnd;
      slots[slot] = new Entry(Arrays.copyOf(row, keyEnd), values.scale());
    }
    return slots[slot];
  }

  @Override
  public void drain(ObjLongConsumer<RowWriter> rows) {
    RowWriter row = new RowWriter();
    for (Entry entry : slots) {
      if (entry == null) {
        continue;
      }
      row.truncate(0);
      if (entry.rows != 0 || entry.sum != 0) {
        row.writeBytes(entry.routedKey, 0, entry.routedKey.length);
        row.writeLong(entry.rows);
        values.write(row, entry.sum, entry.scale, entry.rows);
      }
      rows.accept(row, entry.grossWeight);
    }
    Arrays.fill(slots, null);
    size = 0;
    bytes = 0;
    missesLeft = slots.length;
  }
}
