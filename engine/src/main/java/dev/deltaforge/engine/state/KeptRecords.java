package dev.deltaforge.engine.state;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.engine.ingest.json.KeyScales;
import dev.deltaforge.engine.ingest.part.Parts;
import dev.deltaforge.store.sorted.Partitions;

/**
 * Turns kept records into rows that an export can write. A kept record is its partition, key,
 * fingerprint and other fields. For one thread.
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

  /** Makes {@code out} a kept record's partition and all its fields, as a table's row is. */
  public RowWriter asTableRow(RowWriter kept, RowWriter out) {
    key.skip(in.reset(kept.bytes(), Partitions.PREFIX));
    fields.truncate(0).writeBytes(kept.bytes(), Partitions.PREFIX, in.position());
    fields.writeBytes(kept.bytes(), in.position() + Parts.FINGERPRINT, kept.length());
    keyScales.restore(fields);
    out.truncate(0).writeBytes(kept.bytes(), 0, Partitions.PREFIX);
    out.writeBytes(fields.bytes(), 0, fields.length());
    return out;
  }
}
