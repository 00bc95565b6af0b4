package dev.deltaforge.connect.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.store.text.RowJson;
import dev.deltaforge.zset.Partitions;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.UUID;

/** A view of one encoded row, which decodes only what it is asked for. For one thread. */
public final class SinkRow {
  private final Shape.Struct shape;
  private final int keyFields;
  private final RowJson whole;
  private final List<RowJson> fields;
  private final RowReader in = new RowReader();
  private final ByteArrayOutputStream text = new ByteArrayOutputStream();
  private final JsonGenerator generator;
  private byte[] bytes;
  private boolean hasNewKey;

  public SinkRow(SinkTable table) throws IOException {
    shape = table.shape();
    keyFields = table.keyFields();
    whole = new RowJson(shape);
    fields = shape.fields().stream().map(field -> new RowJson(field.shape())).toList();
    generator = RowJson.generator(text);
  }

  /** Moves to a row as the store encodes it. A sink does not call this. */
  public SinkRow on(byte[] encoded) {
    bytes = encoded;
    hasNewKey = false;
    return this;
  }

  /** Moves to the row of a new key. A sink does not call this. */
  public SinkRow onNewKey(byte[] encoded) {
    bytes = encoded;
    hasNewKey = true;
    return this;
  }

  /** Returns whether the key had no row in the version that this change starts from. */
  public boolean hasNewKey() {
    return hasNewKey;
  }

  /**
   * Returns an array that starts with the row as the store encodes it: its partition, and then its
   * fields. A writer gets its rows in the order of these bytes.
   */
  public byte[] encoded() {
    return bytes;
  }

  /** Returns the row as {@code export} writes it: a JSON object in UTF-8, on one line. */
  public byte[] json() throws IOException {
    return render(whole, 0);
  }

  /** Returns one field's part of {@link #json()}. */
  public String json(int field) throws IOException {
    return new String(render(fields.get(field), field), UTF_8);
  }

  /** Returns the fields of the key as a JSON array. */
  public String keyJson() throws IOException {
    var key = new StringJoiner(",", "[", "]");
    for (int i = 0; i < keyFields; i++) {
      key.add(json(i));
    }
    return key.toString();
  }

  /**
   * Returns a field as the job declared it, but an enum as its name, an empty optional as null, a
   * set as a {@link List}, and a record as a {@link Map} of its fields.
   */
  public Object get(int field) {
    moveTo(field);
    return read(shape.fields().get(field).shape());
  }

  private byte[] render(RowJson json, int field) throws IOException {
    moveTo(field);
    text.reset();
    json.write(bytes, in.position(), generator);
    generator.flush();
    return text.toByteArray();
  }

  private void moveTo(int field) {
    in.reset(bytes, Partitions.PREFIX);
    for (int i = 0; i < field; i++) {
      shape.fields().get(i).shape().skip(in);
    }
  }

  private Object read(Shape type) {
    if (type instanceof Shape.Scalar scalar) {
      return readScalar(scalar);
    } else if (type instanceof Shape.Choice choice) {
      return choice.names().get((int) in.readLong());
    } else if (type instanceof Shape.Maybe maybe) {
      return in.readBoolean() ? read(maybe.value()) : null;
    } else if (type instanceof Shape.Many many) {
      return readList(many.element());
    } else if (type instanceof Shape.SetOf set) {
      return readList(set.element());
    } else if (type instanceof Shape.Reversed reversed) {
      in.invert();
      Object value = read(reversed.value());
      in.invert();
      return value;
    }
    Map<Object, Object> entries = new LinkedHashMap<>();
    if (type instanceof Shape.MapOf map) {
      while (in.readBoolean()) {
        entries.put(read(map.key()), read(map.value()));
      }
    } else {
      ((Shape.Struct) type).fields().forEach(it -> entries.put(it.name(), read(it.shape())));
    }
    return entries;
  }

  private List<Object> readList(Shape element) {
    List<Object> elements = new ArrayList<>();
    while (in.readBoolean()) {
      elements.add(read(element));
    }
    return elements;
  }

  private Object readScalar(Shape.Scalar scalar) {
    return switch (scalar) {
      case BOOLEAN -> in.readBoolean();
      case INT -> (int) in.readLong();
      case LONG -> in.readLong();
      case FLOAT -> in.readFloat();
      case DOUBLE -> in.readDouble();
      case DECIMAL -> in.readDecimal();
      case STRING -> in.readString();
      case DATE -> in.readDate();
      case INSTANT -> in.readInstant();
      case UUID -> in.readUuid();
      case BYTES -> in.readBinary();
    };
  }
}
