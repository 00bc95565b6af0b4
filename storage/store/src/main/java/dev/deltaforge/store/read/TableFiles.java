package dev.deltaforge.store.read;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.model.Table;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SignedSegments;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** A table in one version, with its segments indexed by partition. Immutable. */
public final class TableFiles {
  private final Table table;
  private final SignedSegments segments;
  private final long bytes;
  private final List<SignedSegments> byPartition = new ArrayList<>();

  TableFiles(Table table, SignedSegments segments, int partitions) {
    this.table = table;
    this.segments = segments;
    bytes = segments.all().stream().mapToLong(Segment::bytes).sum();
    for (int partition = 0; partition < partitions; partition++) {
      byPartition.add(new SignedSegments(new ArrayList<>(), new ArrayList<>()));
    }
    index(SignedSegments::added);
    index(SignedSegments::subtracted);
  }

  private void index(Function<SignedSegments, List<Segment>> side) {
    for (Segment segment : side.apply(segments)) {
      for (int i = segment.firstPartition(); i <= segment.lastPartition(); i++) {
        side.apply(byPartition.get(i)).add(segment);
      }
    }
  }

  /** Returns how often the row of a table occurs, and stops a read that finds an impossible one. */
  public static long occurrences(Table table, Cursor row) {
    if (row.weight() < 0) {
      throw new DeltaForgeException(
          ErrorCode.AUDIT_FAILED,
          """
          Table '%s' is damaged: a row in partition %d occurs %d times. The input is kept, \
          so recompute the table with: deltaforge run --mode full"""
              .formatted(table.name(), Partitions.of(row.row()), row.weight()));
    }
    return row.weight();
  }

  Table table() {
    return table;
  }

  long bytes() {
    return bytes;
  }

  int partitions() {
    return byPartition.size();
  }

  SignedSegments segments() {
    return segments;
  }

  SignedSegments segments(int partition) {
    return byPartition.get(partition);
  }
}
