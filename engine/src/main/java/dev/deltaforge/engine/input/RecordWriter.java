package dev.deltaforge.engine.input;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.operator.OperatorStats;
import dev.deltaforge.engine.state.SetWriter;
import dev.deltaforge.engine.state.TaskFiles;
import dev.deltaforge.store.blob.BlobDictionary.DictionaryCodec;
import dev.deltaforge.store.blob.BlobPointer;
import dev.deltaforge.store.blob.BlobReader;
import dev.deltaforge.store.blob.BlobWriter;
import dev.deltaforge.store.blob.PackedBody;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.SegmentFile;
import java.util.function.Supplier;

/**
 * Writes the change to a set of kept records in ascending order: rows to the set, and large bodies
 * to blob files. For one thread.
 *
 * <p>The first bodies share the task's file of kept input, so a small run syncs no more files than
 * it would without them. Later ones get files of their own, which can be freed one at a time.
 */
final class RecordWriter {
  /** A file ends within a partition once it has so many segments' bytes. */
  private static final int SEGMENTS_A_FULL_FILE = 16;

  /** And once it has this fraction of the partition's earlier bodies, so that files stay few. */
  private static final int GROWTH = 4;

  private final String set;
  private final SetWriter rows;
  private final TaskFiles files;
  private final BlobChanges changes;
  private final Supplier<DictionaryCodec> codec;
  private final RowWriter oldRow = new RowWriter();
  private final RowWriter newRow = new RowWriter();
  private BlobWriter blobs;
  private SegmentFile ownFile;
  private int partition;

  /** The bytes of the files that ended within {@link #partition}. */
  private long endedBytes;

  /**
   * Notes in {@code changes} what it does to blob files, which is complete after {@link #finish}.
   */
  RecordWriter(String set, SetWriter rows, TaskFiles files, BlobChanges changes) {
    this(set, rows, files, changes, () -> null);
  }

  /** {@code codec} gives what each new blob file is compressed with, or null for no dictionary. */
  RecordWriter(
      String set,
      SetWriter rows,
      TaskFiles files,
      BlobChanges changes,
      Supplier<DictionaryCodec> codec) {
    this.codec = codec;
    this.set = set;
    this.rows = rows;
    this.files = files;
    this.changes = changes;
  }

  /** Retracts a stored row, and adds a record with its body inline. Either may be empty. */
  void replaceInline(RowWriter stored, RowWriter record) {
    rows.replace(stored, record);
    changes.release(stored.bytes(), stored.length());
  }

  /** Retracts a stored row, which may be empty, and adds a record with its body in a blob file. */
  void replaceWithBlob(RowWriter stored, RowWriter record, int headEnd) {
    blobsFor(record.bytes()).add(record, headEnd, newRow);
    replaceInline(stored, newRow);
  }

  /** As the other, given the body as it was packed with this writer's dictionary. */
  void replaceWithBlob(RowWriter stored, RowWriter record, int headEnd, PackedBody body) {
    blobsFor(record.bytes()).add(record, headEnd, body, newRow);
    replaceInline(stored, newRow);
  }

  /** Retracts a stored row, and adds one that is a difference from the body that it points to. */
  void replaceWithPatch(RowWriter stored, RowWriter patched) {
    replaceInline(stored, patched);
    changes.retain(patched.bytes(), patched.length());
  }

  /** Moves the body of a row with a pointer to a new blob file, without unpacking it. */
  void move(Cursor stored, BlobReader from) {
    oldRow.truncate(0).writeBytes(stored.row(), 0, stored.length());
    blobsFor(stored.row()).copy(stored.row(), stored.length(), from, newRow);
    replaceInline(oldRow, newRow);
  }

  /**
   * Adds a stored row of another version. That may have had another dictionary, so its body is
   * packed again.
   */
  void copy(Cursor stored, BlobReader from) {
    if (BlobPointer.isIn(stored.row(), stored.length())) {
      from.read(stored.row(), stored.length(), oldRow);
      int headEnd = BlobPointer.in(stored.row(), stored.length()).headEnd(stored.length());
      blobsFor(stored.row()).add(oldRow, headEnd, newRow);
      rows.add(newRow.bytes(), newRow.length(), stored.weight());
    } else {
      rows.add(stored);
    }
  }

  /** Adds a stored row whose weight is -1. */
  void retract(Cursor stored) {
    rows.add(stored);
    changes.release(stored.row(), stored.length());
  }

  /** Ends the current blob file. */
  void finish() {
    if (blobs != null) {
      changes.write(set, blobs.written());
      blobs = null;
    }
    if (ownFile != null) {
      files.finishEarly(ownFile);
      ownFile = null;
    }
  }

  /** As {@link #finish()}, for an operator, whose report counts the bodies that it wrote. */
  void finish(OperatorStats stats) {
    finish();
    changes.written().forEach(file -> stats.otherBytes.merge(file.file(), file.bytes(), Long::sum));
  }

  private BlobWriter blobsFor(byte[] row) {
    boolean startsPartition = Partitions.of(row) != partition;
    endedBytes = startsPartition ? 0 : endedBytes;
    long fullBytes =
        startsPartition
            ? files.segmentBytes()
            : Math.max(SEGMENTS_A_FULL_FILE * files.segmentBytes(), endedBytes / GROWTH);
    if (blobs == null) {
      blobs = new BlobWriter(files.fileOf(set), codec.get());
    } else if (blobs.bytes() >= fullBytes) {
      endedBytes += startsPartition ? 0 : blobs.bytes();
      finish();
      ownFile = files.another(set);
      blobs = new BlobWriter(ownFile, codec.get());
    }
    partition = Partitions.of(row);
    return blobs;
  }
}
