package dev.deltaforge.api.codec;

import dev.deltaforge.api.codec.Shape.Scalar;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Finds the codec of a Java type. */
final class Codecs {
  private static final Codec<Boolean> BOOLEAN =
      Codec.from(Scalar.BOOLEAN, RowWriter::writeBoolean, RowReader::readBoolean);
  private static final Codec<Integer> INT =
      Codec.from(Scalar.INT, (out, value) -> out.writeLong(value), in -> (int) in.readLong());
  private static final Codec<Long> LONG =
      Codec.from(Scalar.LONG, RowWriter::writeLong, RowReader::readLong);
  private static final Codec<Double> DOUBLE =
      Codec.from(Scalar.DOUBLE, RowWriter::writeDouble, RowReader::readDouble);

  private static final Map<Type, Codec<?>> SCALARS =
      Map.of(
          boolean.class, BOOLEAN,
          Boolean.class, BOOLEAN,
          int.class, INT,
          Integer.class, INT,
          long.class, LONG,
          Long.class, LONG,
          double.class, DOUBLE,
          Double.class, DOUBLE,
          String.class, Codec.from(Scalar.STRING, RowWriter::writeString, RowReader::readString),
          BigDecimal.class,
              Codec.from(Scalar.DECIMAL, RowWriter::writeDecimal, RowReader::readDecimal));

  private static final ClassValue<Codec<?>> KNOWN =
      new ClassValue<>() {
        @Override
        protected Codec<?> computeValue(Class<?> type) {
          return derive(type, new HashSet<>());
        }
      };

  private Codecs() {}

  @SuppressWarnings("unchecked") // The codec was derived from this very class.
  static <T> Codec<T> of(Class<T> type) {
    return (Codec<T>) KNOWN.get(type);
  }

  /** Derives the codec of a type that occurs inside the records {@code enclosing}. */
  static Codec<?> derive(Type type, Set<Class<?>> enclosing) {
    if (SCALARS.containsKey(type)) {
      return SCALARS.get(type);
    }
    if (type instanceof Class<?> plain && plain.isEnum()) {
      return ofEnum(plain.getEnumConstants());
    }
    if (type instanceof Class<?> plain && plain.isRecord()) {
      if (!enclosing.add(plain)) {
        throw new IllegalArgumentException(plain.getName() + " contains itself.");
      }
      Codec<?> codec = RecordCodec.of(plain, enclosing);
      enclosing.remove(plain);
      return codec;
    }
    if (type instanceof ParameterizedType generic && generic.getRawType() == List.class) {
      return derive(generic.getActualTypeArguments()[0], enclosing).list();
    }
    if (type instanceof ParameterizedType generic && generic.getRawType() == Optional.class) {
      return derive(generic.getActualTypeArguments()[0], enclosing).optional();
    }
    throw new IllegalArgumentException(
        """
        %s cannot be saved. Use boolean, int, long, double, String, BigDecimal, an enum, \
        or a record of those, of records, of Lists and of Optionals."""
            .formatted(type.getTypeName()));
  }

  private static Codec<Object> ofEnum(Object[] constants) {
    return Codec.from(
        new Shape.Choice(Arrays.stream(constants).map(c -> ((Enum<?>) c).name()).toList()),
        (out, value) -> out.writeLong(((Enum<?>) value).ordinal()),
        in -> constants[(int) in.readLong()]);
  }
}
