package dev.deltaforge.engine.shuffle;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.engine.shuffle.SortBuffer.RowBuffer;
import dev.deltaforge.engine.watch.TaskMonitor;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.Varints;
import dev.deltaforge.zset.Words;
import java.util.Arrays;

/**
 * Gives the sum of the rows in {@link RowList}s, in order. Sorted lists bring all rows of a key
 * prefix together, so only the suffixes are sorted here, mostly within the processor's cache. Those
 * of a prefix that outgrows its memory are spilled in sorted runs.
 */
final class ListUnpacker extends Cursor {
  private final TaskMonitor monitor = TaskMonitor.current();
  private final Cursor lists;
  private final Shape prefix;
  private final long memoryBytes;
  private final Overflow overflow;
  private final RowReader fields = new RowReader();
  private final Suffixes suffixes = new Suffixes();
  private Cursor ofPrefix = suffixes;
  private boolean hasList;

  /** Keeps the sorted runs of a prefix that has outgrown its memory. */
  interface Overflow {
    /** Reads a cursor to its end, and keeps a copy of its rows. */
    void add(Cursor rows);

    /** Returns the sum of all that was added since the last call. */
    Cursor drain();
  }

  ListUnpacker(Cursor lists, Shape prefix, long memoryBytes, Overflow overflow) {
    this.lists = lists;
    this.prefix = prefix;
    this.memoryBytes = memoryBytes;
    this.overflow = overflow;
    hasList = lists.next();
  }

  @Override
  public boolean next() {
    if (ofPrefix.next()) {
      standOn(ofPrefix);
      return true;
    }
    // All rows of a prefix may cancel, and the next row must not seem to share bytes with those.
    for (int sharedByPrefixes = length; hasList; ) {
      sharedByPrefixes = Math.min(sharedByPrefixes, lists.shared());
      ofPrefix = readPrefix();
      if (ofPrefix.next()) {
        standOn(ofPrefix);
        shared = sharedByPrefixes;
        return true;
      }
    }
    return false;
  }

  private Cursor readPrefix() {
    prefix.skip(fields.reset(lists.row(), Partitions.PREFIX));
    int prefixEnd = fields.position();
    suffixes.begin(lists.row(), prefixEnd);
    boolean hasSpilled = false;
    do {
      if (suffixes.buffer.bytes() > memoryBytes) {
        overflow.add(suffixes.sort());
        hasSpilled = true;
      }
      suffixes.addAllOf(lists);
      monitor.step();
      hasList = lists.next();
    } while (hasList && lists.shared() >= prefixEnd);
    if (!hasSpilled) {
      return suffixes.sort();
    }
    overflow.add(suffixes.sort());
    return overflow.drain();
  }

  /** Collects the suffixes of one prefix, and then gives them as whole rows. */
  private static final class Suffixes extends Cursor {
    private static final int SHORT = 2 * Long.BYTES;
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;
    private static final int RECENT_BITS = 14;

    /** By hash, where a short suffix lies among all that were ever added. Most repeat one. */
    private final int[] recent = new int[1 << RECENT_BITS];

    /** How many of those bytes have left the buffer. */
    private int drainedBytes;

    private final RowBuffer buffer = new RowBuffer();
    private final RowSorter sorter = new RowSorter();
    private final Varints in = new Varints();
    private int prefixEnd;
    private int[] offsets;
    private int count;
    private int next;

    void begin(byte[] list, int end) {
      prefixEnd = end;
      extend(0, list, 0, end);
    }

    void addAllOf(Cursor list) {
      in.bytes = list.row();
      for (in.position = prefixEnd; in.position < list.length(); ) {
        int size = in.readInt();
        if (0 < size && size <= SHORT && in.position + SHORT <= in.bytes.length) {
          addShort(in.bytes, in.position, size, list.weight());
        } else {
          buffer.add(in.bytes, in.position, size, list.weight());
        }
        in.position += size;
      }
    }

    /** Two words, which may overlap, cover the suffix. */
    private void addShort(byte[] bytes, int from, int size, long weight) {
      int tail = Math.max(0, size - Long.BYTES);
      int surplusBits = Byte.SIZE * (Long.BYTES + tail - size);
      long first = Words.at(bytes, from) << surplusBits;
      long last = Words.at(bytes, from + tail) << surplusBits;
      long mixed = ((first >>> 29) + (last >>> 11)) ^ first >>> surplusBits;
      int slot = (int) (mixed * GOLDEN_RATIO >>> Long.SIZE - RECENT_BITS);
      int known = recent[slot] - drainedBytes;
      byte[] arena = buffer.arena();
      if (known > 0
          && RowBuffer.lengthAt(arena, known) == size
          && Words.at(arena, known) << surplusBits == first
          && Words.at(arena, known + tail) << surplusBits == last) {
        buffer.addWeight(known, weight);
      } else {
        recent[slot] = drainedBytes + buffer.add(bytes, from, size, weight);
      }
    }

    /** Empties the buffer into this cursor, which must be read to its end before more is added. */
    Cursor sort() {
      drainedBytes += buffer.bytes();
      if (drainedBytes > 1 << 30) {
        Arrays.fill(recent, 0);
        drainedBytes = 0;
      }
      offsets = sorter.offsetsFor(buffer.rows());
      count = buffer.drainInto(offsets);
      sorter.sort(buffer.arena(), count);
      next = 0;
      length = prefixEnd;
      return this;
    }

    @Override
    public boolean next() {
      byte[] arena = buffer.arena();
      while (next < count) {
        int offset = offsets[next];
        weight = RowBuffer.weightAt(arena, offset);
        for (next++; next < count && offsets[next] < 0; next++) {
          weight = Weights.plus(weight, RowBuffer.weightAt(arena, ~offsets[next]));
        }
        if (weight != 0) {
          int size = RowBuffer.lengthAt(arena, offset);
          shared = prefixEnd + common(row, prefixEnd, length, arena, offset, offset + size);
          extend(prefixEnd, arena, offset, size);
          return true;
        }
      }
      return false;
    }
  }
}
