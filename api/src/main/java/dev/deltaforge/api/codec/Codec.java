package dev.deltaforge.api.codec;

import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Writes and reads values of one type. There are codecs for {@code boolean}, {@code int}, {@code
 * long}, {@code float}, {@code double}, their boxes, {@code String}, {@link Utf8}, {@code
 * BigDecimal}, {@code LocalDate}, {@code Instant}, {@code UUID}, {@code byte[]}, enums, and records
 * of these, of other records, and of {@code List}s, {@code Set}s, {@code Map}s and {@code
 * Optional}s of them. Nothing may be null, and nothing may change once it is in a row.
 *
 * <p>Strings sort by their UTF-8 bytes, and an unpaired surrogate becomes U+FFFD. Decimals keep
 * their scale and sort by number; as for {@code equals}, 1.5 and 1.50 are two values. Records and
 * lists sort by their first difference. A UUID and a {@code byte[]} sort by their unsigned bytes. A
 * set or a map is saved in the order of its elements or keys, and iterates in that order when it is
 * read. Those cannot hold a {@code BigDecimal} or a {@code byte[]}. Thread-safe.
 */
public interface Codec<T> {
  /** Returns the layout of what this codec writes. */
  Shape shape();

  /** Appends one value. */
  void write(RowWriter out, T value);

  /** Reads one value. */
  T read(RowReader in);

  /** Returns the codec of {@code type}, or throws with the field that can have none. */
  static <T> Codec<T> of(Class<T> type) {
    return Codecs.of(type);
  }

  /** Returns the codec with which a record writes this field. */
  static Codec<?> of(RecordComponent field) {
    return RecordCodec.codecOf(field, new HashSet<>());
  }

  /** Returns a codec made of two functions, which must keep to {@code shape}. */
  static <T> Codec<T> from(
      Shape shape, BiConsumer<RowWriter, T> writer, Function<RowReader, T> reader) {
    return new Codec<>() {
      @Override
      public Shape shape() {
        return shape;
      }

      @Override
      public void write(RowWriter out, T value) {
        writer.accept(out, value);
      }

      @Override
      public T read(RowReader in) {
        return reader.apply(in);
      }
    };
  }

  /** Returns the codec that sorts the same values in reverse. */
  default Codec<T> descending() {
    return from(
        new Shape.Reversed(shape()),
        (out, value) -> {
          int start = out.length();
          write(out, value);
          out.invertFrom(start);
        },
        in -> {
          in.invert();
          T value = read(in);
          in.invert();
          return value;
        });
  }

  /** Returns the codec of lists of these values. */
  default Codec<List<T>> list() {
    Codec<List<T>> plain =
        from(
            new Shape.Many(shape()),
            (out, values) -> {
              for (T value : values) {
                out.writeBoolean(true);
                write(out, value);
              }
              out.writeBoolean(false);
            },
            in -> {
              List<T> values = new ArrayList<>();
              while (in.readBoolean()) {
                values.add(read(in));
              }
              return Collections.unmodifiableList(values);
            });
    return new ListCodec<>(this, plain);
  }

  /** Returns the codec of values that may be absent. The absent value sorts first. */
  default Codec<Optional<T>> optional() {
    return from(
        new Shape.Maybe(shape()),
        (out, value) -> {
          out.writeBoolean(value.isPresent());
          if (value.isPresent()) {
            write(out, value.get());
          }
        },
        in -> in.readBoolean() ? Optional.of(read(in)) : Optional.empty());
  }
}
