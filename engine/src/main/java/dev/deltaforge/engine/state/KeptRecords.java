package dev.deltaforge.engine.state;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.engine.ingest.json.KeyScales;
import dev.deltaforge.engine.ingest.part.Parts;
import dev.deltaforge.store.sorted.Cursor;
import dev.deltaforge.store.sorted.Partitions;

/**
 * Reads whole records from an input's kept set, for work outside a run's own stages: exports and
 * rollbacks. A kept row is its partition, key, fingerprint and other fields. For one thread.
 */
public final class KeptRecords {
  private final Shape key;
  private final KeyScales keyScales;
  private final RowWriter fields = new RowWriter();
  private final RowReader in = new RowReader();

  public KeptRecords(Shape record, Shape key) {
    this.key = key;
    this.keyScales = new KeyScales(record, key);
  }

  /** Appends a kept row's key, fingerprint and other fields, as a batch's part holds them. */
  public static void writeBody(Cursor kept, RowWriter out) {
    out.writeBytes(kept.row(), Partitions.PREFIX, kept.length());
  }

  /** Makes {@code out} the row's partition and all the record's fields, as a table's row is. */
  public RowWriter asTableRow(Cursor kept, RowWriter out) {
    return asTableRow(kept, kept.length(), out);
  }

  /** The same for a row whose record ends at {@code end}, such as a {@link QuarantinedRow}. */
  public RowWriter asTableRow(Cursor kept, int end, RowWriter out) {
    key.skip(in.reset(kept.row(), Partitions.PREFIX));
    fields.truncate(0).writeBytes(kept.row(), Partitions.PREFIX, in.position());
    fields.writeBytes(kept.row(), in.position() + Parts.FINGERPRINT, end);
    keyScales.restore(fields);
    out.truncate(0).writeBytes(kept.row(), 0, Partitions.PREFIX);
    out.writeBytes(fields.bytes(), 0, fields.length());
    return out;
  }
}
