package dev.deltaforge.engine.export;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.exchange.Lanes;
import dev.deltaforge.engine.state.KeptRecords;
import dev.deltaforge.engine.state.Sets;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.blob.BlobFile;
import dev.deltaforge.store.blob.BlobReader;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import dev.deltaforge.store.error.Names;
import dev.deltaforge.store.io.FileSystem;
import dev.deltaforge.store.model.State;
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
 * The rows of a table, or the records of an input, in some consecutive partitions.
 *
 * @param table for an input, a table with its name, fields and digest
 * @param end the partition after its last
 */
public record Shard(
    Table table, List<Segment> segments, List<BlobFile> blobs, int first, int end, boolean isInput)
    implements Serializable {

  /** Returns one of {@code count} shards that together hold each row of a version's table once. */
  public static Shard of(Store store, long version, String name, int number, int count) {
    Table table = store.version(version).table(name);
    List<Segment> segments = store.state(version).segments(Table.setOf(name));
    return new Shard(table, segments, List.of(), 0, store.partitions(), false).cut(number, count);
  }

  /** As {@link #of}, for the records that a version keeps of one of the job's inputs. */
  public static Shard ofInput(
      Store store, long version, Graph job, String name, int number, int count) {
    Input<?> input = inputOf(job, name);
    State state = store.state(version);
    String set = Sets.records(name);
    Table table = new Table(name, input.shape(), input.keyFields(), state.contentDigest(set));
    return new Shard(table, state.segments(set), state.blobFiles(set), 0, store.partitions(), true)
        .cut(number, count);
  }

  private static Input<?> inputOf(Graph job, String name) {
    List<String> names = job.inputs().stream().map(Input::name).toList();
    if (!names.contains(name)) {
      throw new DeltaForgeException(
          ErrorCode.NOT_FOUND,
          "The job has no input '%s'. %s".formatted(name, Names.hint(name, names)));
    }
    return job.inputs().get(names.indexOf(name));
  }

  /** Returns one of {@code count} parts of a shard that has all partitions. */
  Shard cut(int number, int count) {
    if (number < 0 || number >= count) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "There is no shard %d of %d. Count from 0.".formatted(number, count));
    }
    // Cut as a run's lanes are, so that a task finds its files where that lane left them.
    int from = Lanes.first(number, count, end);
    int to = Lanes.first(number + 1, count, end);
    List<Segment> own = segments.stream().filter(s -> s.overlaps(from, to - 1)).toList();
    List<BlobFile> ownBlobs = blobs.stream().filter(b -> b.overlaps(from, to - 1)).toList();
    return new Shard(table, own, ownBlobs, from, to, isInput);
  }

  /** Returns about how many bytes it has to read. */
  long bytes() {
    return Segment.bytesOf(segments) + BlobFile.usageOf(blobs).bytes();
  }

  /**
   * Writes one file's bytes, and returns the digest of its rows. If this throws, the bytes so far
   * are only some of them, and whoever reads them must be told.
   */
  public Digest writeTo(OutputStream out, Format format, FileSystem files) throws IOException {
    Digest.Sum written = new Digest.Sum();
    RowSink sink = format.sink(table, out);
    KeptRecords records = new KeptRecords(table.shape(), table.shape().first(table.keyFields()));
    RowWriter record = new RowWriter();
    RowWriter row = new RowWriter();
    try (SegmentReader reader = new SegmentReader(files)) {
      SetCursor rows = reader.set(segments);
      BlobReader bodies = new BlobReader(reader, blobs);
      for (int partition = first; partition < end; partition++) {
        for (rows.selectPartition(partition); rows.next(); ) {
          byte[] fields = rows.row();
          if (isInput) {
            bodies.read(rows.row(), rows.length(), record);
            written.add(record.bytes(), record.length(), rows.weight());
            fields = records.asTableRow(record.bytes(), record.length(), row).bytes();
          } else {
            written.add(rows.row(), rows.length(), rows.weight());
          }
          for (long left = TableFiles.occurrences(table, rows); left > 0; left--) {
            sink.add(fields);
          }
        }
        // Files that later partitions need are opened again; the rest must not pile up.
        reader.close();
      }
    }
    sink.finish();
    return written.digest();
  }
}
