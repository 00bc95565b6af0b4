package dev.deltaforge.store.read;

import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SegmentCursor;
import dev.deltaforge.zset.SegmentReader;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Looks rows up in the sum of more segments than can each have a cursor, such as the deltas of an
 * hour's versions. It adds them up one at a time, over a range of rows that fits its memory.
 *
 * <p>The first range ends with the first prefix, which is all that a lookup needs. Later ones go on
 * beyond theirs, so that lookups in ascending order cost one pass.
 */
final class FoldingCursor extends Cursor {
  private static final long FIRST_BUDGET = 128 << 10;
  private static final long MOST_BUDGET = Runtime.getRuntime().maxMemory() / 1024;
  private static final int BYTES_PER_ENTRY = 80;

  private final SegmentReader reader;
  private final List<Segment> segments;

  /** Invariant: the exact sum of the rows from {@link #start} to before {@link #end}. */
  private final TreeMap<byte[], Long> sum = new TreeMap<>(Arrays::compareUnsigned);

  /** Null while no range is loaded. */
  private byte[] start;

  /** Null for a range without an end. */
  private byte[] end;

  private long bytes;
  private long budget = FIRST_BUDGET;
  private boolean readsAhead;
  private byte[] prefix;

  /** The least that the next row can be. */
  private byte[] wanted;

  FoldingCursor(SegmentReader reader, List<Segment> segments) {
    this.reader = reader;
    // So a range gets its end early, and spares the segments of later partitions.
    this.segments =
        segments.stream().sorted(Comparator.comparingInt(Segment::firstPartition)).toList();
  }

  /** Moves before the rows that are at least {@code from}, and start with its first bytes. */
  Cursor select(byte[] from, int prefixLength, int fromLength) {
    prefix = Arrays.copyOf(from, prefixLength);
    wanted = Arrays.copyOf(from, fromLength);
    length = 0;
    return this;
  }

  @Override
  public boolean next() {
    while (hasPrefix(wanted)) {
      if (start == null || Arrays.compareUnsigned(wanted, start) < 0 || !isBeforeEnd(wanted)) {
        load();
      }
      Map.Entry<byte[], Long> found = sum.ceilingEntry(wanted);
      if (found != null) {
        return hasPrefix(found.getKey()) && take(found.getKey(), found.getValue());
      } else if (end == null) {
        return false;
      }
      wanted = end;
    }
    return false;
  }

  private boolean take(byte[] next, long nextWeight) {
    shared = common(row, 0, length, next, 0, next.length);
    extend(0, next, 0, next.length);
    weight = nextWeight;
    wanted = Arrays.copyOf(next, next.length + 1);
    return true;
  }

  private void load() {
    start = null;
    sum.clear();
    bytes = 0;
    end = readsAhead ? null : endOfPrefix();
    for (Segment segment : segments) {
      if (segment.overlaps(
          Partitions.of(wanted), end == null ? Partitions.MAX : Partitions.of(end))) {
        add(segment);
      }
    }
    start = wanted;
    readsAhead = true;
    budget = Math.max(budget, Math.min(2 * budget, MOST_BUDGET));
  }

  private void add(Segment segment) {
    SegmentCursor rows = reader.probe(segment);
    for (boolean has = rows.seek(wanted, wanted.length) >= 0; has; has = rows.next()) {
      byte[] copy = Arrays.copyOf(rows.row(), rows.length());
      if (!isBeforeEnd(copy)) {
        break;
      }
      int before = sum.size();
      sum.merge(copy, rows.weight(), (a, b) -> a + b == 0 ? null : a + b);
      bytes += (long) (sum.size() - before) * (BYTES_PER_ENTRY + copy.length);
      // One row always stays, so that the range is never empty.
      while (bytes > budget && sum.size() > 1) {
        end = sum.pollLastEntry().getKey();
        bytes -= BYTES_PER_ENTRY + end.length;
      }
    }
    reader.recycle(rows);
  }

  /** Returns the least bytes above all that have the prefix. No partition is the last possible. */
  private byte[] endOfPrefix() {
    int last = prefix.length - 1;
    while (prefix[last] == (byte) 0xFF) {
      last--;
    }
    byte[] above = Arrays.copyOf(prefix, Math.max(last + 1, Partitions.PREFIX));
    above[last]++;
    Arrays.fill(above, last + 1, above.length, (byte) 0);
    return above;
  }

  private boolean isBeforeEnd(byte[] other) {
    return end == null || Arrays.compareUnsigned(other, end) < 0;
  }

  private boolean hasPrefix(byte[] other) {
    return common(prefix, 0, prefix.length, other, 0, other.length) == prefix.length;
  }
}
