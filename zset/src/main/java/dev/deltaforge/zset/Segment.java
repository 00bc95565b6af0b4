package dev.deltaforge.zset;

import dev.deltaforge.zset.SegmentWriter.Layout;
import java.io.Serializable;
import java.util.Collection;

/**
 * Names a sorted run of distinct rows within a file.
 *
 * @param id mixed into each block's checksum, so that no other segment's bytes pass for this one's
 * @param lastPartition inclusive
 * @param entries how many distinct rows it holds
 * @param bytes how much of the file it takes
 * @param digest of its rows; empty if its layout is {@link Layout#PASSING}
 */
public record Segment(
    String file,
    int id,
    long rootOffset,
    int rootSize,
    int firstPartition,
    int lastPartition,
    long entries,
    long bytes,
    Digest digest)
    implements Serializable {

  public static long bytesOf(Collection<Segment> segments) {
    return segments.stream().mapToLong(Segment::bytes).sum();
  }

  public static Digest digestOf(Collection<Segment> segments) {
    return segments.stream().map(Segment::digest).reduce(Digest.EMPTY, Digest::plus);
  }

  /** Returns the same segment, once its file has been renamed. */
  public Segment inFile(String path) {
    return new Segment(
        path, id, rootOffset, rootSize, firstPartition, lastPartition, entries, bytes, digest);
  }

  /** Returns the same segment for a reader that counts its rows, and is to stop after so many. */
  public Segment withEntries(long count) {
    return new Segment(
        file, id, rootOffset, rootSize, firstPartition, lastPartition, count, bytes, digest);
  }

  /** Returns its size in a form that can be compared with that of wider and narrower segments. */
  public double bytesPerPartition() {
    return (double) bytes / (lastPartition - firstPartition + 1);
  }

  /** Returns whether it may hold rows of a partition from {@code first} to {@code last}. */
  public boolean overlaps(int first, int last) {
    return firstPartition <= last && first <= lastPartition;
  }
}
