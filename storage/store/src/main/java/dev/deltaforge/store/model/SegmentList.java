package dev.deltaforge.store.model;

import dev.deltaforge.zset.Digest;
import dev.deltaforge.zset.Segment;
import java.io.Serializable;
import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;

/** An immutable list of a Z-set's segments, which adds up their digests and sizes only once. */
public final class SegmentList extends AbstractList<Segment> implements RandomAccess, Serializable {
  private static final long serialVersionUID = 1;

  /** A copy into an array of a narrower type would have to look at each segment. */
  @SuppressWarnings("serial")
  private final Object[] segments;

  private transient volatile Sums sums;

  private record Sums(Digest digest, long bytes) {}

  private SegmentList(Object[] segments) {
    this.segments = segments;
  }

  public static SegmentList of(List<Segment> segments) {
    return segments instanceof SegmentList own ? own : new SegmentList(segments.toArray());
  }

  @Override
  public Segment get(int index) {
    return (Segment) segments[index];
  }

  @Override
  public int size() {
    return segments.length;
  }

  @Override
  public Object[] toArray() {
    return segments.clone();
  }

  Digest digest() {
    return sums().digest;
  }

  long bytes() {
    return sums().bytes;
  }

  private Sums sums() {
    if (sums == null) {
      Digest digest = Digest.EMPTY;
      long bytes = 0;
      for (Segment segment : this) {
        digest = digest.plus(segment.digest());
        bytes += segment.bytes();
      }
      sums = new Sums(digest, bytes);
    }
    return sums;
  }
}
