package dev.deltaforge.store.text;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.core.io.SerializedString;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.zset.Partitions;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.UUID;

/** Renders rows of one shape as JSON objects, straight from their bytes. For one thread. */
public final class RowJson {
  /** What a failed read leaves behind must not be completed into JSON that looks whole. */
  private static final JsonFactory JSON =
      JsonFactory.builder()
          // The JDK's own digits changed in Java 19, and sinks make ids of them.
          .enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER)
          .disable(StreamWriteFeature.AUTO_CLOSE_TARGET)
          .disable(StreamWriteFeature.AUTO_CLOSE_CONTENT)
          .build()
          .setRootValueSeparator(null);

  private static final int MOST_PLAIN_ZEROS = 40;

  private final RowReader in = new RowReader();
  private final RowWriter utf8 = new RowWriter();
  private final Value row;

  private interface Value {
    void copyTo(JsonGenerator out) throws IOException;
  }

  public RowJson(Shape shape) {
    row = of(shape);
  }

  /** Returns one row, which starts with its partition, as JSON in UTF-8. */
  public static byte[] render(Shape.Struct shape, byte[] row) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (JsonGenerator out = generator(bytes)) {
      new RowJson(shape).write(row, out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  /** Returns a generator that puts nothing between values, and leaves {@code out} open. */
  public static JsonGenerator generator(OutputStream out) throws IOException {
    return JSON.createGenerator(out);
  }

  /** Writes a row, which starts with its partition. */
  public void write(byte[] bytes, JsonGenerator out) throws IOException {
    write(bytes, Partitions.PREFIX, out);
  }

  /** Writes the value that starts at {@code offset}. */
  public void write(byte[] bytes, int offset, JsonGenerator out) throws IOException {
    in.reset(bytes, offset);
    row.copyTo(out);
  }

  private Value of(Shape shape) {
    if (shape instanceof Shape.Scalar scalar) {
      return ofScalar(scalar);
    }
    if (shape instanceof Shape.Choice choice) {
      return out -> out.writeString(choice.names().get((int) in.readLong()));
    }
    if (shape instanceof Shape.Maybe maybe) {
      Value value = of(maybe.value());
      return out -> {
        if (in.readBoolean()) {
          value.copyTo(out);
        } else {
          out.writeNull();
        }
      };
    }
    if (shape instanceof Shape.Many many) {
      Value element = of(many.element());
      return out -> {
        out.writeStartArray();
        while (in.readBoolean()) {
          element.copyTo(out);
        }
        out.writeEndArray();
      };
    }
    if (shape instanceof Shape.SetOf set) {
      return of(new Shape.Many(set.element()));
    }
    if (shape instanceof Shape.MapOf map) {
      return map.hasSimpleKeys() ? ofObject(map) : of(new Shape.Many(map.entry()));
    }
    if (shape instanceof Shape.Reversed reversed) {
      Value value = of(reversed.value());
      return out -> {
        in.invert();
        value.copyTo(out);
        in.invert();
      };
    }
    return ofStruct((Shape.Struct) shape);
  }

  private Value ofObject(Shape.MapOf map) {
    Value value = of(map.value());
    return out -> {
      out.writeStartObject();
      while (in.readBoolean()) {
        out.writeFieldName(
            map.key() instanceof Shape.Choice choice
                ? choice.names().get((int) in.readLong())
                : ScalarText.read((Shape.Scalar) map.key(), in));
        value.copyTo(out);
      }
      out.writeEndObject();
    };
  }

  private Value ofStruct(Shape.Struct struct) {
    SerializedString[] names =
        struct.names().stream().map(SerializedString::new).toArray(SerializedString[]::new);
    Value[] values = struct.fields().stream().map(field -> of(field.shape())).toArray(Value[]::new);
    return out -> {
      out.writeStartObject();
      for (int i = 0; i < names.length; i++) {
        out.writeFieldName(names[i]);
        values[i].copyTo(out);
      }
      out.writeEndObject();
    };
  }

  private Value ofScalar(Shape.Scalar scalar) {
    return switch (scalar) {
      case BOOLEAN -> out -> out.writeBoolean(in.readBoolean());
      case INT, LONG -> out -> out.writeNumber(in.readLong());
      case FLOAT -> out -> out.writeNumber(in.readFloat());
      case DATE, INSTANT, UUID, BYTES -> out -> out.writeString(ScalarText.read(scalar, in));
      case DOUBLE -> out -> out.writeNumber(in.readDouble());
      case DECIMAL -> out -> out.writeNumber(text(in.readDecimal()));
      case STRING ->
          out -> {
            in.readUtf8(utf8.truncate(0));
            out.writeUTF8String(utf8.bytes(), 0, utf8.length());
          };
    };
  }

  /** Returns text that parses to the same scale, which 1000 would not for 1E+3. */
  private static String text(BigDecimal value) {
    boolean plain = value.scale() >= 0 && value.scale() <= MOST_PLAIN_ZEROS;
    return plain ? value.toPlainString() : value.toString();
  }
}
