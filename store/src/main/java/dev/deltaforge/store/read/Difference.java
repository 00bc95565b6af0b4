package dev.deltaforge.store.read;

import dev.deltaforge.store.sorted.Cursor;
import dev.deltaforge.store.sorted.Merge;
import dev.deltaforge.store.sorted.Negated;
import dev.deltaforge.store.sorted.Segment;
import dev.deltaforge.store.sorted.SegmentReader;
import dev.deltaforge.store.sorted.SetCursor;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** One set minus another. The segments that both name cancel, and are never read. */
public final class Difference {
  private final SetCursor gone;
  private final SetCursor come;

  public Difference(SegmentReader reader, List<Segment> before, List<Segment> after) {
    gone = reader.set(without(before, after));
    come = reader.set(without(after, before));
  }

  /** Returns the rows under a prefix. That ends the cursor which was returned before. */
  public Cursor select(byte[] prefix, int length) {
    return Merge.of(List.of(new Negated(gone.select(prefix, length)), come.select(prefix, length)));
  }

  /** Returns the segments that are not among the others. */
  public static List<Segment> without(List<Segment> segments, List<Segment> others) {
    Set<Segment> shared = new HashSet<>(others);
    return segments.stream().filter(segment -> !shared.contains(segment)).toList();
  }
}
