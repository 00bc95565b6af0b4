package dev.deltaforge.engine.ingest.omit;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.exchange.ExternalSort;
import dev.deltaforge.engine.task.Spool;
import dev.deltaforge.store.sorted.Cursor;
import dev.deltaforge.store.sorted.Partitions;

/**
 * What happens to some keys of an input, sorted by key and then by time. An event is a row of the
 * routed key, a time, and then nothing for a delete, a fingerprint for an upsert, or a fingerprint
 * and a handle for a claim.
 */
final class KeyEvents {
  /** The time of a kept record. Pending lines follow, one tick each. */
  static final long KEPT = 0;

  /** The time of a line of the new batch is this plus the line's offset in the upload. */
  static final long NEW = 1L << 62;

  private static final long BUFFER_BYTES = 4 << 20;

  private final int partitions;
  private ExternalSort sort;

  KeyEvents(int partitions, Spool spool) {
    this.partitions = partitions;
    sort = new ExternalSort(partitions, BUFFER_BYTES, spool);
  }

  /** Empties {@code row}, leaving room for the partition that goes before a key. */
  static RowWriter begin(RowWriter row) {
    row.truncate(0).writeFixed(0, Partitions.PREFIX);
    return row;
  }

  /** Routes the key that {@code row} ends with, appends the time, and returns the key's hash. */
  long stamp(RowWriter row, long time) {
    long hash = Partitions.hash(row.bytes(), row.length());
    Partitions.place(row.bytes(), hash, partitions);
    row.writeFixed(time, Long.BYTES);
    return hash;
  }

  void add(byte[] event, int length) {
    sort.add(event, length);
  }

  /** Returns the events once, and lets go of the buffer, as the upload may yet wait for the log. */
  Cursor sorted() {
    Cursor events = sort.sorted();
    sort = null;
    return events;
  }
}
