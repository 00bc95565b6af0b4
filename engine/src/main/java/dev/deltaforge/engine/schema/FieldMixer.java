package dev.deltaforge.engine.schema;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.engine.schema.BodyFormat.BodyDecoder;
import dev.deltaforge.engine.schema.BodyFormat.BodyEncoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Takes a record back to an earlier schema version, with the help of another record. That supplies
 * each field that has been dropped since, and each in which the two are equal now, as it may have
 * lost a part.
 *
 * @param now the version in whose fields the two are compared
 */
public record FieldMixer(InputSchema schema, int now) {
  /**
   * Returns the stored body that results in this version, unless the records do not fit it. Read in
   * the fields of {@code now}, it equals {@code body}.
   */
  public Optional<RowWriter> mix(byte[] body, byte[] otherBody, int version) {
    InputSchema then = schema.asOf(version);
    Shape.Struct wanted = schema.bodyOf(then.current());
    Shape.Struct live = schema.bodyOf(schema.asOf(now).current());
    if (!new BodyDecoder(schema, then.current()).canRead(otherBody)) {
      return Optional.empty();
    }
    List<byte[]> own = fieldsOf(body, now);
    List<byte[]> otherNow = fieldsOf(otherBody, now);
    List<byte[]> otherThen = fieldsOf(otherBody, version);
    RowWriter mixed = new RowWriter();
    for (int i = 0; i < wanted.fields().size(); i++) {
      Shape.Field field = wanted.fields().get(i);
      int at = live.names().indexOf(field.name());
      if (at < 0 || Arrays.equals(own.get(at), otherNow.get(at))) {
        mixed.writeBytes(otherThen.get(i), 0, otherThen.get(i).length);
      } else if (!Converter.between(
              live.fields().get(at).shape(), field.shape(), Converter.ExtraFields.REFUSE)
          .copy(own.get(at), new RowReader().reset(own.get(at), 0), mixed)) {
        return Optional.empty();
      }
    }
    new BodyEncoder(then).encode(mixed, 0);
    byte[] keyScales = own.get(own.size() - 1);
    mixed.writeBytes(keyScales, 0, keyScales.length);
    // The version may lack a field, at any depth, in which the record has a value.
    return readsAs(mixed.toArray(), own) ? Optional.of(mixed) : Optional.empty();
  }

  private boolean readsAs(byte[] body, List<byte[]> fieldsNow) {
    return new BodyDecoder(schema, schema.asOf(now).current()).canRead(body)
        && Arrays.deepEquals(fieldsOf(body, now).toArray(), fieldsNow.toArray());
  }

  /** Returns a stored body's fields in a version, and last whatever follows them. */
  private List<byte[]> fieldsOf(byte[] body, int version) {
    Shape.Struct shape = schema.asOf(version).current();
    RowWriter decoded = new RowWriter();
    new BodyDecoder(schema, shape).decode(body, 0, body.length, decoded);
    List<byte[]> fields = new ArrayList<>();
    RowReader in = new RowReader().reset(decoded.bytes(), 0);
    for (Shape.Field field : schema.bodyOf(shape).fields()) {
      int start = in.position();
      field.shape().skip(in);
      fields.add(Arrays.copyOfRange(decoded.bytes(), start, in.position()));
    }
    fields.add(Arrays.copyOfRange(decoded.bytes(), in.position(), decoded.length()));
    return fields;
  }
}
