package dev.deltaforge.engine.schema;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.util.Arrays;
import java.util.Optional;

/**
 * How a record's body, which is all that follows its key and fingerprint, is stored: a tag with its
 * schema version, and then its fields in that version. The encoder picks the version, and the
 * decoder converts from it.
 */
public final class BodyFormat {
  private BodyFormat() {}

  /**
   * Stores a record's body in the oldest schema version that can hold all of it. For one thread.
   *
   * <p>Suppose that an input gains an optional field, and a record is sent again without that
   * field. It then has the same bytes and fingerprint as before. So it is no change, and stays in
   * quarantine if it was there.
   */
  public static final class BodyEncoder {
    private static final Converter RETIRED = (source, in, out) -> false;

    private final InputSchema schema;
    private final VersionTag tag;
    private final Converter[] toOlder;

    /** Null if the current version has no {@linkplain InputSchema#limits limit}. */
    private final Converter toLimit;

    private final RowWriter parsed = new RowWriter();
    private final RowReader in = new RowReader();

    public BodyEncoder(InputSchema schema) {
      this.schema = schema;
      tag = new VersionTag(schema);
      Shape body = schema.bodyOf(schema.current());
      Shape limit = schema.bodyOf(schema.limitOf(schema.number()));
      toLimit =
          limit.equals(body) ? null : Converter.between(body, limit, Converter.ExtraFields.DROP);
      toOlder = new Converter[schema.number()];
      Arrays.setAll(
          toOlder,
          i ->
              schema.has(i) && !schema.isAbandonedBefore(i, schema.number())
                  ? Converter.between(
                      body, schema.bodyOf(schema.version(i)), Converter.ExtraFields.REFUSE)
                  : RETIRED);
    }

    public InputSchema schema() {
      return schema;
    }

    /** Returns whether every job can read the fields from {@code start} on, as they were parsed. */
    public boolean isWithinLimits(RowWriter row, int start) {
      return toLimit == null
          || toLimit.copy(row.bytes(), in.reset(row.bytes(), start), parsed.truncate(0));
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

  /**
   * Makes of a stored body the one that its line would have had in a given schema version. For one
   * thread.
   */
  public static final class BodyProjector {
    private final Shape fields;
    private final BodyDecoder decoder;
    private final BodyEncoder encoder;
    private final RowWriter body = new RowWriter();

    public BodyProjector(InputSchema schema, int version) {
      InputSchema then = schema.asOf(version);
      fields = schema.bodyOf(then.current());
      decoder = new BodyDecoder(schema, then.current());
      encoder = new BodyEncoder(then);
    }

    /** Returns it in a buffer that the next call reuses. */
    public RowWriter project(byte[] row, int start, int end) {
      decoder.decode(row, start, end, body.truncate(0));
      RowReader in = new RowReader().reset(body.bytes(), 0);
      fields.skip(in);
      byte[] keyScales = Arrays.copyOfRange(body.bytes(), in.position(), body.length());
      encoder.encode(body.truncate(in.position()), 0);
      body.writeBytes(keyScales, 0, keyScales.length);
      return body;
    }
  }

  /** Reads stored bodies of any schema version as the fields of one record type. For one thread. */
  public static final class BodyDecoder {
    private final InputSchema schema;
    private final Shape.Struct wanted;
    private final VersionTag tag;

    /** By version; null where a body needs no conversion. */
    private final Converter[] converters;

    private final RowReader in = new RowReader();

    public BodyDecoder(InputSchema schema, Shape.Struct wanted) {
      this.schema = schema;
      this.wanted = wanted;
      tag = new VersionTag(schema);
      converters = new Converter[schema.number() + 1];
      Arrays.setAll(converters, this::converterFrom);
    }

    /** Appends the fields of the body that starts at {@code start}, and whatever follows them. */
    public void decode(byte[] row, int start, int end, RowWriter out) {
      int version = tag.read(row, start, end, in);
      if (version >= converters.length || converters[version] != null) {
        convert(version, row, out);
      }
      out.writeBytes(row, in.position(), end);
    }

    /** Returns whether {@link #decode} would take this body. */
    boolean canRead(byte[] body) {
      Converter converter = converters[tag.read(body, 0, body.length, in)];
      return converter == null || converter.copy(body, in, new RowWriter());
    }

    private void convert(int version, byte[] row, RowWriter out) {
      Shape.Struct stored = schema.version(version);
      if (!converters[version].copy(row, in, out)) {
        throw new DeltaForgeException(
            ErrorCode.UNAVAILABLE,
            """
          A record of the schema %s cannot be read as %s, since another job has taken this one's \
          place. Try again."""
                .formatted(InputFormat.describe(stored), InputFormat.describe(wanted)));
      }
    }

    private Converter converterFrom(int version) {
      if (!schema.has(version) || wanted.fields().size() < schema.keyFields()) {
        return (source, in, out) -> false;
      }
      Shape from = schema.bodyOf(schema.version(version));
      Shape to = schema.bodyOf(wanted);
      Shape readable = schema.bodyOf(schema.readAs(version, wanted));
      if (!readable.equals(to)) {
        return Converter.between(from, readable, Converter.ExtraFields.DROP)
            .andThen(Converter.between(readable, to, Converter.ExtraFields.DROP));
      }
      return from.equals(to) ? null : Converter.between(from, to, Converter.ExtraFields.DROP);
    }
  }

  /**
   * Says which schema version a record's body has.
   *
   * <p>A body of version 0 has no tag, as in release 0.1. Any other starts with two escape bytes
   * and its version number. No value starts with {@code FF FF}: that is neither a boolean, nor
   * UTF-8, nor a long that needs eight bytes, nor the one NaN that is written, and a UUID or a
   * {@code byte[]} has a byte of its own in front. Likewise no descending value starts with {@code
   * 00 00}. So the first value of version 0 decides which bytes are the escape.
   */
  private static final class VersionTag {
    private final byte escape;

    VersionTag(InputSchema schema) {
      escape = (byte) (schema.has(0) && untaggedStartsDescending(schema) ? 0 : ~0);
    }

    void write(int version, RowWriter out) {
      if (version > 0) {
        out.writeByte(escape);
        out.writeByte(escape);
        out.writeLong(version);
      }
    }

    /**
     * Returns the version of the body from {@code start} on, and leaves {@code in} after its tag.
     */
    int read(byte[] row, int start, int end, RowReader in) {
      if (end - start > 2 && row[start] == escape && row[start + 1] == escape) {
        return (int) in.reset(row, start + 2).readLong();
      }
      in.reset(row, start);
      return 0;
    }

    private static boolean untaggedStartsDescending(InputSchema schema) {
      Shape.Struct first = schema.version(0);
      // A record that is only a key can still have a body: the scales of the key's decimals.
      return startsDescending(schema.bodyOf(first)).or(() -> startsDescending(first)).orElse(false);
    }

    /** Returns nothing for a shape that takes no bytes. */
    private static Optional<Boolean> startsDescending(Shape shape) {
      if (shape instanceof Shape.Reversed reversed) {
        return startsDescending(reversed.value()).map(descending -> !descending);
      } else if (shape instanceof Shape.Struct struct) {
        return struct.fields().stream()
            .flatMap(field -> startsDescending(field.shape()).stream())
            .findFirst();
      }
      return Optional.of(false);
    }
  }
}
