package dev.deltaforge.api.input;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.Shape;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * A keyed table that changes by batches of upserts and deletes. Of several lines with one key, the
 * last counts, unless the input is {@link #orderedBy} a field. Only the record's declared fields
 * are read and compared, so other fields of a line never count as a change.
 *
 * <pre>{@code
 * Rows<Stock> stock = pipeline.input(Input.of("stock", Stock.class, "shop", "item"));
 * }</pre>
 *
 * @param name what batches call this input
 * @param type its records
 * @param shape the layout of its records
 * @param keyFields how many of the record's first fields are its key
 * @param deleteMarker the field which, when {@code true}, makes a line a delete. It may also be
 *     false, null or left out; any other value is bad input
 * @param orderField the field whose greatest value decides which line of a key counts
 * @param keyCheck says what is wrong with a key, given its fields; applies to deletes too
 * @param recordCheck says what is wrong with an upserted record
 * @param reading the function whose results the job sees in place of the records
 */
public record Input<T extends Record>(
    String name,
    Class<T> type,
    Shape.Struct shape,
    int keyFields,
    String deleteMarker,
    Optional<String> orderField,
    Optional<Check<List<Object>>> keyCheck,
    Optional<Check<T>> recordCheck,
    Optional<ReadFunction<T, ?>> reading) {
  /** Makes an input whose records the job sees as they are. */
  public Input(
      String name,
      Class<T> type,
      Shape.Struct shape,
      int keyFields,
      String deleteMarker,
      Optional<String> orderField,
      Optional<Check<List<Object>>> keyCheck,
      Optional<Check<T>> recordCheck) {
    this(
        name,
        type,
        shape,
        keyFields,
        deleteMarker,
        orderField,
        keyCheck,
        recordCheck,
        Optional.empty());
  }

  /** An input of which the job sees only an {@code R} for each record. */
  public static final class Read<R> {
    private final Input<?> input;
    private final Class<R> result;

    private Read(Input<?> input, Class<R> result) {
      this.input = input;
      this.result = result;
    }

    public Input<?> input() {
      return input;
    }

    public Class<R> result() {
      return result;
    }
  }

  /**
   * A validation, which returns what is wrong, or nothing. A batch in which one line has a problem
   * is refused whole.
   */
  @FunctionalInterface
  public interface Check<V> extends Function<V, Optional<String>> {}

  /** Declares an input whose key is the record's first fields, named in order. */
  public static <T extends Record> Input<T> of(String name, Class<T> type, String... key) {
    Input<T> input =
        new Input<>(
            name,
            type,
            (Shape.Struct) Codec.of(type).shape(),
            key.length,
            "deleted",
            Optional.empty(),
            Optional.empty(),
            Optional.empty());
    input.shape().checkStartsWith("input " + name, List.of(key));
    return input;
  }

  /**
   * Declares an input that takes each definite answer of a web archive, also a redirect, a 404 or
   * an image. A failed fetch leaves its URL's record as it is. The record starts with {@code url},
   * has {@code int status}, and declares what else it wants. Nothing else counts as a change.
   *
   * <pre>{@code
   * record Headers(Optional<String> location, @Named("X-Robots-Tag") List<String> robots) {}
   *
   * record Fetch(
   *     String url,
   *     int status,
   *     @Named("media_type") String mediaType, // In lower case, without parameters.
   *     Headers headers,
   *     Optional<Utf8> html, // Of a page with the status 200, decoded as a browser would.
   *     byte[] body) {} // Of any answer, decompressed.
   * }</pre>
   */
  public static <T extends Record> Input<T> fetches(String name, Class<T> type) {
    Input<T> input = of(name, type, "url");
    Optional<String> problem =
        FetchShape.isDeclaredBy(input.shape())
            ? FetchShape.problemWith(input.shape())
            : Optional.of("must have the field 'int status'");
    if (problem.isPresent()) {
      throw new IllegalArgumentException(
          "The input '%s' takes whole fetches, so %s %s."
              .formatted(name, type.getSimpleName(), problem.get()));
    }
    return input;
  }

  /** Returns the layout of its keys. */
  public Shape.Struct keyShape() {
    return shape().first(keyFields);
  }

  /** Names the delete marker, which is {@code deleted} by default. */
  public Input<T> deletedWhen(String field) {
    return new Input<>(
        name, type, shape, keyFields, field, orderField, keyCheck, recordCheck, reading);
  }

  /**
   * Makes the record or delete with the greatest value of {@code field} win for its key, however
   * the lines fall into files, batches and runs. The values are times, such as {@code
   * 2027-01-31T09:30:00Z}, or whole numbers. A time over a day ahead is refused.
   *
   * <p>Of equal values the last line wins, and a line whose value is null takes its key's. A line
   * that lacks the field is refused. A delete is remembered until a snapshot with {@code
   * --reset-order} resets the order.
   *
   * <p>The record need not declare the field. Steps then never see the field, and a line that
   * differs in nothing else moves the order on and maps nothing.
   */
  public Input<T> orderedBy(String field) {
    return new Input<>(
        name,
        type,
        shape,
        keyFields,
        deleteMarker,
        Optional.of(field),
        keyCheck,
        recordCheck,
        reading);
  }

  /** Refuses lines, deletes included, for whose key fields {@code check} reports a problem. */
  public Input<T> checkingKeys(Check<List<Object>> check) {
    return new Input<>(
        name,
        type,
        shape,
        keyFields,
        deleteMarker,
        orderField,
        Optional.of(check),
        recordCheck,
        reading);
  }

  /** Refuses upserts for which {@code check} reports a problem. */
  public Input<T> checkingRecords(Check<T> check) {
    return new Input<>(
        name,
        type,
        shape,
        keyFields,
        deleteMarker,
        orderField,
        keyCheck,
        Optional.of(check),
        reading);
  }

  /**
   * Declares that the job sees of each record only what a pure function makes of it, such as a
   * page's text and links. A line whose result equals that of its key's kept record is then no
   * change, and need not be stored: the store may keep the earlier record.
   *
   * <p>Another function would read that earlier record, so {@code deploy} changes or removes this
   * one only with {@code --reread}.
   *
   * @param result a type that can be saved
   */
  public <R> Read<R> readAs(Class<R> result, Function<? super T, ? extends R> function) {
    Optional<ReadFunction<T, ?>> declared = Optional.of(new ReadFunction<T, R>(result, function));
    return new Read<>(
        new Input<>(
            name,
            type,
            shape,
            keyFields,
            deleteMarker,
            orderField,
            keyCheck,
            recordCheck,
            declared),
        result);
  }
}
