package dev.deltaforge.zset;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Looks rows up in the sum of a Z-set's segments. Lookups in ascending order cost at most one pass
 * over the Z-set, and much less when they are few; a lookup may also go back.
 */
public final class ZSetCursor extends MergingCursor {
  private static final int BACK = -1;

  private final SegmentReader reader;
  private final List<Segment> segments;
  private final SegmentCursor[] opened;
  private final Cursor[] matching;
  private final List<SegmentCursor> inPartition = new ArrayList<>();

  /** For each in the partition, what its last seek returned. */
  private final int[] agreed;

  private int partition = -1;
  private byte[] lastPrefix = new byte[64];
  private int lastPrefixLength;

  ZSetCursor(SegmentReader reader, List<Segment> segments) {
    this.reader = reader;
    this.segments = segments;
    this.opened = new SegmentCursor[segments.size()];
    this.agreed = new int[segments.size()];
    this.matching = new Cursor[segments.size()];
  }

  /** Moves before the rows that start with the prefix, which holds at least a partition. */
  public ZSetCursor select(byte[] prefix, int prefixLength) {
    return select(prefix, prefixLength, prefixLength);
  }

  /** Moves before the rows that are at least {@code from}, and start with its first bytes. */
  public ZSetCursor select(byte[] from, int prefixLength, int fromLength) {
    if (opened.length == 0) {
      return this;
    }
    int kept = advance(from, prefixLength);
    if (kept == BACK) {
      for (SegmentCursor cursor : opened) {
        if (cursor != null) {
          cursor.rewind();
        }
      }
    }
    if (Partitions.of(from) != partition) {
      enter(Partitions.of(from));
      kept = BACK;
    }
    int count = 0;
    for (int i = 0; i < inPartition.size(); i++) {
      // A row that rose above the last prefix where this one is the same is above this one too.
      if (agreed[i] >= kept) {
        agreed[i] = inPartition.get(i).seek(from, fromLength);
      }
      if (agreed[i] >= prefixLength) {
        matching[count++] = inPartition.get(i);
      }
    }
    start(matching, count, prefixLength);
    return this;
  }

  /** Moves before the rows of one partition. */
  public ZSetCursor selectPartition(int wanted) {
    byte[] prefix = new byte[Partitions.PREFIX];
    Partitions.set(prefix, wanted);
    return select(prefix, prefix.length);
  }

  /** Returns the weight of exactly this row: zero if the Z-set lacks it. */
  public long weightOf(byte[] wanted, int wantedLength) {
    return select(wanted, wantedLength).next() && length == wantedLength ? weight : 0;
  }

  /**
   * Returns how many bytes the prefix shares with the last one, if it lies beyond every row that
   * the last lookup could have passed; or else {@link #BACK}.
   */
  private int advance(byte[] prefix, int prefixLength) {
    int at = common(lastPrefix, 0, lastPrefixLength, prefix, 0, prefixLength);
    boolean beyond =
        at < lastPrefixLength && at < prefixLength && (lastPrefix[at] & 0xFF) < (prefix[at] & 0xFF);
    if (prefixLength > lastPrefix.length) {
      lastPrefix = Arrays.copyOf(lastPrefix, 2 * prefixLength);
    }
    System.arraycopy(prefix, at, lastPrefix, at, prefixLength - at);
    lastPrefixLength = prefixLength;
    return beyond ? at : BACK;
  }

  private void enter(int next) {
    partition = next;
    inPartition.clear();
    for (int i = 0; i < opened.length; i++) {
      if (!segments.get(i).overlaps(next, next)) {
        opened[i] = null;
        continue;
      }
      if (opened[i] == null) {
        opened[i] = reader.cachedProbe(segments.get(i));
      }
      inPartition.add(opened[i]);
    }
  }
}
