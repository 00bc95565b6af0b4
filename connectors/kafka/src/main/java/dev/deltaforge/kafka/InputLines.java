package dev.deltaforge.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.kafka.PayloadReader.Payload;
import dev.deltaforge.protocol.json.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Writes the declared columns of rows and keys as lines of an input. For one thread. */
final class InputLines {
  /** A column of this name deletes nothing, since no job has chosen it. */
  static final String DEFAULT_MARKER = "deleted";

  private final String deleteMarker;
  private final Optional<String> orderField;
  private final ConnectorSettings settings;

  /** The shapes of the fields that the parser reads. It decides whether their case matters. */
  private final Map<String, Shape> shapes = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  private final Map<String, byte[]> quotedNames = new HashMap<>();
  private final ByteArrayOutputStream out = new ByteArrayOutputStream();

  InputLines(Input<?> input, Shape.Struct fields, ConnectorSettings settings) {
    this.settings = settings;
    deleteMarker = input.deleteMarker();
    if (!deleteMarker.equals(DEFAULT_MARKER)) {
      shapes.put(deleteMarker, Shape.Scalar.BOOLEAN);
    }
    orderField = input.orderField();
    orderField.ifPresent(name -> shapes.put(name, Shape.Scalar.STRING));
    fields.fields().forEach(field -> shapes.put(field.name(), field.shape()));
  }

  /** Returns null for a column that is not read. */
  Shape shapeOf(String column) {
    return shapes.get(column);
  }

  byte[] upsertOf(Payload row) throws IOException {
    writeColumns(row, settings);
    if (lacksOrder(row) && settings.absentColumns().contains(orderField.orElseThrow())) {
      writeNullOrder();
    }
    out.write('}');
    return out.toByteArray();
  }

  /** Unlike a table's row, a plain record may be a delete by the default marker. */
  byte[] recordOf(Payload record) throws IOException {
    writeColumns(record, settings);
    String marker = record.value().nameInAnyCase(deleteMarker);
    if (marker != null && !shapes.containsKey(marker)) {
      writeName(marker);
      record.value().required(marker).copyTo(out);
    }
    out.write('}');
    return out.toByteArray();
  }

  byte[] deleteOf(Payload key) throws IOException {
    writeColumns(key, settings.forKey(key));
    if (lacksOrder(key)) {
      // A delete has no value of its own, so its place in the topic decides.
      writeNullOrder();
    }
    writeName(deleteMarker);
    out.write("true}".getBytes(UTF_8));
    return out.toByteArray();
  }

  /** Returns whether the input is ordered by a field that this row or key does not have. */
  boolean lacksOrder(Payload row) {
    return orderField.filter(name -> row.value().nameInAnyCase(name) == null).isPresent();
  }

  /** Returns the JSON that a line would have for this value of a key's column. */
  byte[] valueOf(String column, Payload value) throws IOException {
    out.reset();
    value.type().write(value.value(), shapes.get(column), settings.forKey(value), out);
    return out.toByteArray();
  }

  private void writeColumns(Payload row, ConnectorSettings known) throws IOException {
    out.reset();
    for (Map.Entry<String, JsonSpan> column : row.value().fields().entrySet()) {
      Shape shape = shapes.get(column.getKey());
      if (shape != null) {
        writeName(column.getKey());
        row.type().child(column.getKey()).write(column.getValue(), shape, known, out);
      }
    }
    if (out.size() == 0) {
      throw new IOException("has none of the input's fields");
    }
  }

  private void writeNullOrder() throws IOException {
    writeName(orderField.orElseThrow());
    out.write("null".getBytes(UTF_8));
  }

  private void writeName(String name) throws IOException {
    out.write(out.size() == 0 ? '{' : ',');
    out.write(quotedNames.computeIfAbsent(name, Json.WIRE::write));
    out.write(':');
  }
}
