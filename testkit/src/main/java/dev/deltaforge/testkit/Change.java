package dev.deltaforge.testkit;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Scales;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.store.text.RowJson;
import dev.deltaforge.store.text.ScalarText;
import dev.deltaforge.testkit.sample.Records;
import dev.deltaforge.zset.Partitions;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * One line of a batch. A delete takes only the key of its record, and the field that orders the
 * input.
 *
 * @param order an {@link Instant} or a {@link Long}, as given to {@code at}
 */
public record Change(Record record, boolean deleted, Optional<Object> order) {
  /** Makes a change whose order value, if it has one, is in its record. */
  public Change(Record record, boolean deleted) {
    this(record, deleted, Optional.empty());
  }

  /** Adds the record, or replaces the one that has its key. */
  public static Change upsert(Record record) {
    return new Change(record, false);
  }

  /** Removes the record that has this one's key. */
  public static Change delete(Record record) {
    return new Change(record, true);
  }

  /**
   * Gives the line a time, in the field that its input is {@linkplain Input#orderedBy ordered by}.
   */
  public Change at(Instant time) {
    return new Change(record, deleted, Optional.of(time));
  }

  /** As {@link #at(Instant)}, with a sequence number. */
  public Change at(long number) {
    return new Change(record, deleted, Optional.of(number));
  }

  static byte[] toJsonLines(List<Change> changes, Input<?> input) {
    RowJson json = new RowJson(input.shape());
    ByteArrayOutputStream lines = new ByteArrayOutputStream();
    try {
      for (Change change : changes) {
        ByteArrayOutputStream object = new ByteArrayOutputStream();
        try (JsonGenerator out = RowJson.generator(object)) {
          json.write(change.encode(input).bytes(), out);
        }
        String marker = "{\"%s\":%s,".formatted(input.deleteMarker(), change.deleted);
        lines.write(marker.getBytes(StandardCharsets.UTF_8));
        lines.write(object.toByteArray(), 1, object.size() - 2);
        lines.write((change.orderAsJson(input) + "}\n").getBytes(StandardCharsets.UTF_8));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return lines.toByteArray();
  }

  private String orderAsJson(Input<?> input) {
    if (order.isEmpty()) {
      return input
          .orderField()
          .filter(field -> !input.shape().names().contains(field))
          .map(",\"%s\":null"::formatted)
          .orElse("");
    }
    String field =
        input
            .orderField()
            .orElseThrow(
                () -> new IllegalArgumentException("The input " + input.name() + " has no order."));
    if (!deleted && input.shape().names().contains(field)) {
      throw new IllegalArgumentException(
          "The record declares '%s', so give the value there, and not with at.".formatted(field));
    }
    return ",\"%s\":\"%s\"".formatted(field, order.get());
  }

  /** Returns the line's {@link Instant} or {@link Long}. Throws if a text holds neither. */
  Optional<Object> orderIn(Input<?> input) {
    int index = input.orderField().map(input.shape().names()::indexOf).orElse(-1);
    if (order.isPresent() || index < 0) {
      return order;
    }
    Object field = Records.fieldsOf(record).get(index);
    Optional<?> value = field instanceof Optional<?> maybe ? maybe : Optional.of(field);
    return value.map(Change::asOrder);
  }

  private static Object asOrder(Object value) {
    if (value instanceof String text) {
      return text.contains(":") ? ScalarText.instantOf(text) : Long.valueOf(text);
    }
    return value instanceof Integer number ? Long.valueOf(number) : value;
  }

  /** Returns the bytes by which the input tells keys apart. */
  ByteBuffer keyIn(Input<?> input) {
    RowWriter unscaled = new RowWriter();
    Scales.copyWithout(input.keyShape(), read(input), unscaled);
    return ByteBuffer.wrap(unscaled.toArray());
  }

  /** Returns the record as the input would give it back. */
  Record recordIn(Input<?> input) {
    return Codec.of(input.type()).read(read(input));
  }

  private RowReader read(Input<?> input) {
    return new RowReader().reset(encode(input).toArray(), Partitions.PREFIX);
  }

  private <T extends Record> RowWriter encode(Input<T> input) {
    RowWriter row = OperatorContext.begin(new RowWriter());
    Codec.of(input.type()).write(row, JobUnderTest.as(input.type(), record));
    return row;
  }
}
