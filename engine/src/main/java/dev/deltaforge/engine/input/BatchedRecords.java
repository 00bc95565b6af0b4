package dev.deltaforge.engine.input;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.store.blob.BlobDictionary;
import java.util.ArrayList;
import java.util.List;

/**
 * Passes changes on to a {@link RecordWriter} several at a time. Between two records the job's code
 * drives zstd's tables out of the processor's caches, and a small body then takes half as long
 * again to compress. For one thread.
 */
final class BatchedRecords {
  private static final int MOST_CHANGES = 64;

  private final RecordWriter writer;
  private final List<Change> changes = new ArrayList<>();
  private int count;

  /** Where a new record's body goes. */
  enum Place {
    INLINE,
    PATCH,
    BLOB
  }

  private static final class Change {
    final RowWriter stored = new RowWriter();
    final RowWriter next = new RowWriter();
    Place place;
    int headEnd;
  }

  BatchedRecords(RecordWriter writer) {
    this.writer = writer;
  }

  /** Retracts a stored row and adds the next, as the writer's method for that place does. */
  void replace(RowWriter stored, RowWriter next, Place place, int headEnd) {
    boolean isLarge = stored.length() + next.length() > BlobDictionary.LARGEST_BODY;
    if (isLarge || count == MOST_CHANGES) {
      flush();
    }
    if (isLarge || (count == 0 && place != Place.BLOB)) {
      write(stored, next, place, headEnd);
      return;
    }
    if (count == changes.size()) {
      changes.add(new Change());
    }
    Change change = changes.get(count++);
    change.stored.truncate(0).writeBytes(stored.bytes(), 0, stored.length());
    change.next.truncate(0).writeBytes(next.bytes(), 0, next.length());
    change.place = place;
    change.headEnd = headEnd;
  }

  /** Writes what waits, and returns the writer. */
  RecordWriter flush() {
    for (Change change : changes.subList(0, count)) {
      write(change.stored, change.next, change.place, change.headEnd);
    }
    count = 0;
    return writer;
  }

  private void write(RowWriter stored, RowWriter next, Place place, int headEnd) {
    switch (place) {
      case INLINE -> writer.replaceInline(stored, next);
      case PATCH -> writer.replaceWithPatch(stored, next);
      case BLOB -> writer.replaceWithBlob(stored, next, headEnd);
    }
  }
}
