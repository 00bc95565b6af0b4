package dev.deltaforge.engine.compaction;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.zset.Digest;
import dev.deltaforge.zset.Segment;
import java.io.Serializable;
import java.util.BitSet;
import java.util.List;

/**
 * Segments of one set that are to be written again as their sum.
 *
 * @param moves whether its one segment only goes to another file, with its blocks as they are
 */
record CompactionJob(String set, List<Segment> segments, boolean moves) implements Serializable {

  static CompactionJob move(String set, Segment segment) {
    return new CompactionJob(set, List.of(segment), true);
  }

  static long bytesOf(List<CompactionJob> jobs) {
    return jobs.stream().mapToLong(CompactionJob::bytes).sum();
  }

  long bytes() {
    return Segment.bytesOf(segments);
  }

  void checkSumIs(Digest found) {
    Digest expected = Segment.digestOf(segments);
    if (!expected.equals(found)) {
      throw new DeltaForgeException(
          ErrorCode.AUDIT_FAILED,
          "The rows of %s in %s should add up to %s, but add up to %s. Nothing was published."
              .formatted(set, segments.get(0).file(), expected, found));
    }
  }

  /** Returns a partition that the job's rows lie around. */
  int middlePartition() {
    return middleOf(segments);
  }

  static int middleOf(List<Segment> segments) {
    Segment any = segments.get(segments.size() - 1);
    return (any.firstPartition() + any.lastPartition()) / 2;
  }

  /**
   * Returns the partitions where the sum gets much heavier or lighter. A segment must start at
   * each, since the policy takes a segment to be equally heavy throughout.
   */
  BitSet densityChanges() {
    int last = segments.stream().mapToInt(Segment::lastPartition).max().orElseThrow();
    double[] density = new double[last + 1];
    for (Segment segment : segments) {
      for (int at = segment.firstPartition(); at <= segment.lastPartition(); at++) {
        density[at] += segment.bytesPerPartition();
      }
    }
    BitSet densityChanges = new BitSet();
    for (int at = 1; at <= last; at++) {
      densityChanges.set(
          at, density[at] > 2 * density[at - 1] || density[at - 1] > 2 * density[at]);
    }
    return densityChanges;
  }
}
