package dev.deltaforge.engine.schema;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import java.util.Arrays;

/**
 * Stores a record's body in the oldest schema version that can hold all of it. For one thread.
 *
 * <p>Suppose that an input gains an optional field, and a record is sent again without that field.
 * It then has the same bytes and fingerprint as before. So it is no change, and stays in quarantine
 * if it was there.
 */
public final class BodyEncoder {
  private static final Converter RETIRED = (source, in, out) -> false;

  private final InputSchema schema;
  private final VersionTag tag;
  private final Converter[] toOlder;
  private final RowWriter parsed = new RowWriter();
  private final RowReader in = new RowReader();

  public BodyEncoder(InputSchema schema) {
    this.schema = schema;
    tag = new VersionTag(schema);
    Shape body = schema.bodyOf(schema.current());
    toOlder = new Converter[schema.number()];
    Arrays.setAll(
        toOlder,
        i ->
            schema.has(i)
                ? Converter.between(
                    body, schema.bodyOf(schema.version(i)), Converter.ExtraFields.REFUSE)
                : RETIRED);
  }

  public InputSchema schema() {
    return schema;
  }

  /** Rewrites the fields from {@code start} on, which are in the current version, for storage. */
  public void encode(RowWriter row, int start) {
    if (toOlder.length == 0) {
      return;
    }
    parsed.truncate(0).writeBytes(row.bytes(), start, row.length());
    for (int version = 0; version < toOlder.length; version++) {
      tag.write(version, row.truncate(start));
      if (toOlder[version].copy(parsed.bytes(), in.reset(parsed.bytes(), 0), row)) {
        return;
      }
    }
    tag.write(toOlder.length, row.truncate(start));
    row.writeBytes(parsed.bytes(), 0, parsed.length());
  }
}
