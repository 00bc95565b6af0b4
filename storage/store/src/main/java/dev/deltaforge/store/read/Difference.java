package dev.deltaforge.store.read;

import dev.deltaforge.store.metadata.FullVersions;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.MergingCursor;
import dev.deltaforge.zset.NegatedCursor;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.SignedSegments;
import dev.deltaforge.zset.ZSetCursor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** One Z-set minus another. The segments that both name cancel, and are never read. */
public final class Difference {
  /** If no partition has more segments, each gets a cursor, which holds a block. */
  private static final int MOST_CURSORS = 2 * FullVersions.MOST_DELTAS;

  /** Otherwise only so many do, the largest. */
  private static final int CURSORS_BESIDE_A_FOLD = 16;

  /** Null if nothing is subtracted, as in the newest version's tables. */
  private final Sum subtracted;

  private final Sum added;

  private interface Sum {
    Cursor select(byte[] from, int prefixLength, int fromLength);
  }

  public Difference(SegmentReader reader, List<Segment> before, List<Segment> after) {
    this(reader, SignedSegments.of(after).minus(SignedSegments.of(before)));
  }

  Difference(SegmentReader reader, SignedSegments segments) {
    subtracted = segments.subtracted().isEmpty() ? null : sumOf(reader, segments.subtracted());
    added = sumOf(reader, segments.added());
  }

  /** Returns the rows under a prefix. That ends the cursor which was returned before. */
  public Cursor select(byte[] prefix, int length) {
    return select(prefix, length, length);
  }

  /** Returns the rows that are at least {@code from}, and start with its first bytes. */
  Cursor select(byte[] from, int prefixLength, int fromLength) {
    Cursor rows = added.select(from, prefixLength, fromLength);
    return subtracted == null
        ? rows
        : MergingCursor.of(
            List.of(new NegatedCursor(subtracted.select(from, prefixLength, fromLength)), rows));
  }

  private static Sum sumOf(SegmentReader reader, List<Segment> segments) {
    if (segments.size() <= MOST_CURSORS || deeperThan(MOST_CURSORS, segments).isEmpty()) {
      return reader.set(segments)::select;
    }
    List<Segment> largestFirst = new ArrayList<>(segments);
    largestFirst.sort(Comparator.comparingDouble(Segment::bytesPerPartition).reversed());
    List<Segment> small = deeperThan(CURSORS_BESIDE_A_FOLD, largestFirst);
    ZSetCursor large = reader.set(SignedSegments.without(segments, small));
    FoldingCursor folded = new FoldingCursor(reader, small);
    return (from, prefixLength, fromLength) ->
        MergingCursor.of(
            List.of(
                large.select(from, prefixLength, fromLength),
                folded.select(from, prefixLength, fromLength)));
  }

  /** Stacks the segments in order, and returns those for which some partition has no room. */
  private static List<Segment> deeperThan(int most, List<Segment> segments) {
    int[] depths = new int[segments.stream().mapToInt(Segment::lastPartition).max().orElse(0) + 1];
    List<Segment> left = new ArrayList<>();
    for (Segment segment : segments) {
      int partition = segment.firstPartition();
      while (partition <= segment.lastPartition() && depths[partition] < most) {
        partition++;
      }
      if (partition <= segment.lastPartition()) {
        left.add(segment);
      } else {
        while (--partition >= segment.firstPartition()) {
          depths[partition]++;
        }
      }
    }
    return left;
  }
}
