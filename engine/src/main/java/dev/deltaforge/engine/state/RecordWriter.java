package dev.deltaforge.engine.state;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.store.blob.BlobPointer;
import dev.deltaforge.store.blob.BlobReader;
import dev.deltaforge.store.blob.BlobWriter;
import dev.deltaforge.store.sorted.Cursor;
import dev.deltaforge.store.sorted.Partitions;
import dev.deltaforge.store.sorted.SegmentFile;

/**
 * Writes the change to a set of kept records in ascending order: rows to the set, and large bodies
 * to blob files. For one thread.
 *
 * <p>The first bodies share the task's file of kept input, so a small run syncs no more files than
 * it would without them. Later ones get files of their own, which can be freed one at a time.
 */
public final class RecordWriter {
  private final String set;
  private final SetWriter rows;
  private final TaskFiles files;
  private final BlobChanges changes;
  private final RowWriter oldRow = new RowWriter();
  private final RowWriter newRow = new RowWriter();
  private BlobWriter blobs;
  private SegmentFile ownFile;
  private int partition;

  /**
   * Notes in {@code changes} what it does to blob files, which is complete after {@link #finish}.
   */
  public RecordWriter(String set, SetWriter rows, TaskFiles files, BlobChanges changes) {
    this.set = set;
    this.rows = rows;
    this.files = files;
    this.changes = changes;
  }

  /** Retracts a stored row, and adds a record with its body inline. Either may be empty. */
  public void replaceInline(RowWriter stored, RowWriter record) {
    rows.replace(stored, record);
    changes.release(stored.bytes(), stored.length());
  }

  /** Retracts a stored row, which may be empty, and adds a record with its body in a blob file. */
  public void replaceWithBlob(RowWriter stored, RowWriter record, int headEnd) {
    blobsFor(record.bytes()).add(record, headEnd, newRow);
    replaceInline(stored, newRow);
  }

  /** Retracts a stored row, and adds one that is a difference from the body that it points to. */
  public void replaceWithPatch(RowWriter stored, RowWriter patched) {
    replaceInline(stored, patched);
    changes.retain(patched.bytes(), patched.length());
  }

  /** Moves the body of a row with a pointer to a new blob file, without unpacking it. */
  public void move(Cursor stored, BlobReader from) {
    oldRow.truncate(0).writeBytes(stored.row(), 0, stored.length());
    blobsFor(stored.row()).copy(stored.row(), stored.length(), from, newRow);
    replaceInline(oldRow, newRow);
  }

  /**
   * Adds a stored row of another version. That may have had another dictionary, so its body is
   * packed again.
   */
  public void copy(Cursor stored, BlobReader from) {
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
  public void retract(Cursor stored) {
    rows.add(stored);
    changes.release(stored.row(), stored.length());
  }

  /** Ends the current blob file. */
  public void finish() {
    if (blobs != null) {
      changes.write(set, blobs.written());
      blobs = null;
    }
    if (ownFile != null) {
      files.finishEarly(ownFile);
      ownFile = null;
    }
  }

  private BlobWriter blobsFor(byte[] row) {
    if (blobs == null) {
      blobs = new BlobWriter(files.fileOf(set), files.codecOf(set));
    } else if (Partitions.of(row) != partition && blobs.written().bytes() >= files.segmentBytes()) {
      finish();
      ownFile = files.another(set);
      blobs = new BlobWriter(ownFile, files.codecOf(set));
    }
    partition = Partitions.of(row);
    return blobs;
  }
}
