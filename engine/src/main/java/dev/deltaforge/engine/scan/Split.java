package dev.deltaforge.engine.scan;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.input.InputScan;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.shuffle.Shards;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.errors.Usage;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Table;
import dev.deltaforge.store.read.ResumingCursor;
import dev.deltaforge.store.read.TableFiles;
import dev.deltaforge.zset.Digest;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.SignedSegments;
import dev.deltaforge.zset.io.FileIO;
import java.io.IOException;
import java.io.Serializable;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The rows of a table, or the records of an input, in some consecutive partitions.
 *
 * @param table for an input, a table with its name, fields and digest
 * @param end the partition after its last
 * @param input what reads the input's records, or null for a table
 */
public record Split(Table table, SignedSegments segments, int first, int end, InputScan input)
    implements Serializable {

  /** Takes the rows that are read. */
  public interface Sink {
    /** Adds a row, which starts with its partition. */
    void add(byte[] row) throws IOException;
  }

  /** Returns one of {@code count} splits that together hold each row of a version's table once. */
  public static Split of(Store store, long version, String name, int number, int count) {
    Table table = store.version(version).table(name);
    SignedSegments segments = store.kept().peekTable(version, name);
    return new Split(table, segments, 0, store.partitions(), null).cut(number, count);
  }

  /** As {@link #of}, for the records that a version keeps of one of the job's inputs. */
  public static Split ofInput(
      Store store, long version, JobCode job, String name, int number, int count) {
    Input<?> input = job.input(Optional.of(name));
    State state = store.state(version);
    String set = SetNames.records(name);
    InputScan scan = InputScan.ofCurrent(store, state, job.identity(), input);
    Table table = new Table(name, scan.shape(), input.keyFields(), state.contentDigest(set));
    return new Split(table, SignedSegments.of(state.segments(set)), 0, store.partitions(), scan)
        .cut(number, count);
  }

  /** Returns one of {@code count} parts of a split that has all partitions. */
  Split cut(int number, int count) {
    Usage.require(
        number >= 0 && number < count,
        "There is no split %d of %d. Count from 0.".formatted(number, count));
    // Cut as a run's shards are, so that a task finds its files where that shard left them.
    int from = Shards.first(number, count, end);
    int to = Shards.first(number + 1, count, end);
    InputScan own = input == null ? null : input.within(from, to - 1);
    return new Split(table, segments.within(from, to - 1), from, to, own);
  }

  /** Returns about how many bytes it has to read. */
  long bytes() {
    return Segment.bytesOf(segments.all()) + (input == null ? 0 : input.bodyBytes());
  }

  /**
   * Gives each row to the sink, and returns the digest of them all.
   *
   * @param tables gives the segments that a table of the split's version has now. It is asked when
   *     a read fails, so that the split goes on if clean-up has only replaced its files.
   */
  public Digest read(Sink sink, FileIO files, Function<String, SignedSegments> tables)
      throws IOException {
    boolean isInput = input != null;
    Supplier<SignedSegments> current =
        () -> isInput ? segments : tables.apply(table.name()).within(first, end - 1);
    Digest.Sum sum = new Digest.Sum();
    try (SegmentReader reader = new SegmentReader(files)) {
      InputScan.Reader records = isInput ? input.open(reader) : null;
      ResumingCursor rows = new ResumingCursor(reader, segments, current);
      byte[] prefix = new byte[Partitions.PREFIX];
      for (int partition = first; partition < end; partition++) {
        Partitions.set(prefix, partition);
        for (rows.select(prefix, prefix.length); rows.next(); ) {
          byte[] fields = rows.row();
          if (isInput) {
            RowWriter record = records.recordOf(rows);
            sum.add(record.bytes(), record.length(), rows.weight());
            fields = records.asTableRow(record);
          } else {
            sum.add(rows.row(), rows.length(), rows.weight());
          }
          for (long left = TableFiles.occurrences(table, rows); left > 0; left--) {
            sink.add(fields);
          }
        }
        // Files that later partitions need are opened again; the rest must not pile up.
        reader.close();
      }
    }
    return sum.digest();
  }
}
