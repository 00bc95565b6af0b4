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

/**
 * A table in one version, with its segments indexed by partition. Immutable.
 *
 * <p>The index lacks the segments that an old version subtracts. Each later version adds some, and
 * those of a small run span most partitions.
 */
public final class TableFiles {
  private final Table table;
  private final SignedSegments segments;
  private final long bytes;
  private final List<List<Segment>> addedByPartition = new ArrayList<>();

  TableFiles(Table table, SignedSegments segments, int partitions) {
    this.table = table;
    this.segments = segments;
    bytes = segments.all().stream().mapToLong(Segment::bytes).sum();
    for (int partition = 0; partition < partitions; partition++) {
      addedByPartition.add(new ArrayList<>());
    }
    for (Segment segment : segments.added()) {
      for (int i = segment.firstPartition(); i <= segment.lastPartition(); i++) {
        addedByPartition.get(i).add(segment);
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
    return addedByPartition.size();
  }

  SignedSegments segments() {
    return segments;
  }

  SignedSegments segments(int partition) {
    List<Segment> later = segments.subtracted();
    return new SignedSegments(
        addedByPartition.get(partition),
        later.isEmpty()
            ? later
            : later.stream().filter(it -> it.overlaps(partition, partition)).toList());
  }
}
