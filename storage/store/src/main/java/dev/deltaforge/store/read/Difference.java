package dev.deltaforge.store.read;

import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.MergingCursor;
import dev.deltaforge.zset.NegatedCursor;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.SignedSegments;
import dev.deltaforge.zset.ZSetCursor;
import java.util.List;

/** One Z-set minus another. The segments that both name cancel, and are never read. */
public final class Difference {
  /** Null if nothing is subtracted, as in the newest version's tables. */
  private final ZSetCursor subtracted;

  private final ZSetCursor added;

  public Difference(SegmentReader reader, List<Segment> before, List<Segment> after) {
    this(reader, SignedSegments.of(after).minus(SignedSegments.of(before)));
  }

  Difference(SegmentReader reader, SignedSegments segments) {
    subtracted = segments.subtracted().isEmpty() ? null : reader.set(segments.subtracted());
    added = reader.set(segments.added());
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
}
