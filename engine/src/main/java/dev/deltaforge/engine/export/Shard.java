package dev.deltaforge.engine.export;

import dev.deltaforge.engine.exchange.Lanes;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import dev.deltaforge.store.io.FileSystem;
import dev.deltaforge.store.model.Table;
import dev.deltaforge.store.read.TableFiles;
import dev.deltaforge.store.sorted.Digest;
import dev.deltaforge.store.sorted.Segment;
import dev.deltaforge.store.sorted.SegmentReader;
import dev.deltaforge.store.sorted.SetCursor;
import java.io.IOException;
import java.io.OutputStream;
import java.io.Serializable;
import java.util.List;

/**
 * The rows of a table in some consecutive partitions.
 *
 * @param end the partition after its last
 */
public record Shard(Table table, List<Segment> segments, int first, int end)
    implements Serializable {

  /** Returns one of {@code count} shards that together hold each row of a version's table once. */
  public static Shard of(Store store, long version, String name, int number, int count) {
    if (number < 0 || number >= count) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "There is no shard %d of %d. Count from 0.".formatted(number, count));
    }
    Table table = store.version(version).table(name);
    // Cut as a run's lanes are, so that a task finds its files where that lane left them.
    int first = Lanes.first(number, count, store.partitions());
    int end = Lanes.first(number + 1, count, store.partitions());
    List<Segment> segments = store.state(version).segments(Table.setOf(name));
    return new Shard(
        table, segments.stream().filter(s -> s.overlaps(first, end - 1)).toList(), first, end);
  }

  /**
   * Writes one file's bytes, and returns the digest of its rows. If this throws, the bytes so far
   * are only some of them, and whoever reads them must be told.
   */
  public Digest writeTo(OutputStream out, Format format, FileSystem files) throws IOException {
    Digest.Sum written = new Digest.Sum();
    RowSink sink = format.sink(table, out);
    try (SegmentReader reader = new SegmentReader(files)) {
      SetCursor rows = reader.set(segments);
      for (int partition = first; partition < end; partition++) {
        for (rows.selectPartition(partition); rows.next(); ) {
          for (long left = TableFiles.occurrences(table, rows); left > 0; left--) {
            sink.add(rows.row());
          }
          written.add(rows.row(), rows.length(), rows.weight());
        }
        // Files that later partitions need are opened again; the rest must not pile up.
        reader.close();
      }
    }
    sink.finish();
    return written.digest();
  }
}
