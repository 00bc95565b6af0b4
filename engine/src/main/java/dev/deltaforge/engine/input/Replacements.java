package dev.deltaforge.engine.input;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.store.blob.BlobPointer;
import dev.deltaforge.store.blob.BlobReader;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/**
 * Passes replacements of records on to their writer, in order. One that is a difference waits here
 * until the store has confirmed its base, so that the task does not. If the base is damaged, the
 * record is written whole. For one thread.
 */
final class Replacements {
  private static final int MOST_ROWS = 256;
  private static final int MOST_BYTES = 1 << 20;

  /**
   * Retracts a stored row, which may be empty, and keeps a record, which may be too.
   *
   * @param headEnd where the record's body begins, or -1 if that stays inline
   * @param patched the record as a difference, or null
   */
  private record Waiting(
      RowWriter stored, RowWriter record, int headEnd, RowWriter patched, BooleanSupplier hasBase) {
    /** Counts the base too, which is read meanwhile. */
    long bytes() {
      long base =
          patched == null ? 0 : BlobPointer.in(stored.bytes(), stored.length()).storedSize();
      return base + stored.length() + record.length();
    }
  }

  private final RecordWriter writer;
  private final Queue<Waiting> queue = new ArrayDeque<>();
  private long queuedBytes;

  Replacements(RecordWriter writer) {
    this.writer = writer;
  }

  void inline(RowWriter stored, RowWriter record) {
    add(new Waiting(stored, record, -1, null, BlobReader.CONFIRMED));
  }

  void whole(RowWriter stored, RowWriter record, int headEnd) {
    add(new Waiting(stored, record, headEnd, null, BlobReader.CONFIRMED));
  }

  void patched(
      RowWriter stored, RowWriter record, int headEnd, RowWriter patched, BooleanSupplier hasBase) {
    add(new Waiting(stored, record, headEnd, patched, hasBase));
  }

  /** Returns the writer, once it has all replacements so far. */
  RecordWriter drained() {
    while (!queue.isEmpty()) {
      writeOldest();
    }
    return writer;
  }

  private void add(Waiting next) {
    boolean isReady = queue.isEmpty() && next.hasBase == BlobReader.CONFIRMED;
    if (isReady || next.bytes() > MOST_BYTES) {
      drained();
      write(next);
      return;
    }
    RowWriter patched = next.patched == null ? null : copy(next.patched);
    queue.add(
        new Waiting(copy(next.stored), copy(next.record), next.headEnd, patched, next.hasBase));
    queuedBytes += next.bytes();
    while (queue.size() > MOST_ROWS || queuedBytes > MOST_BYTES) {
      writeOldest();
    }
  }

  private void writeOldest() {
    Waiting oldest = queue.remove();
    queuedBytes -= oldest.bytes();
    write(oldest);
  }

  private void write(Waiting it) {
    if (it.headEnd < 0) {
      writer.replaceInline(it.stored, it.record);
    } else if (it.patched != null && it.hasBase.getAsBoolean()) {
      writer.replaceWithPatch(it.stored, it.patched);
    } else {
      writer.replaceWithBlob(it.stored, it.record, it.headEnd);
    }
  }

  private static RowWriter copy(RowWriter row) {
    RowWriter copy = new RowWriter();
    copy.writeBytes(row.bytes(), 0, row.length());
    return copy;
  }
}
