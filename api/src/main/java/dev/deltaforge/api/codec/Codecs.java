package dev.deltaforge.api.codec;

import dev.deltaforge.api.codec.Shape.Scalar;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/** Finds the codec of a Java type. */
final class Codecs {
  private static final Codec<Boolean> BOOLEAN =
      Codec.from(Scalar.BOOLEAN, RowWriter::writeBoolean, RowReader::readBoolean);
  private static final Codec<Integer> INT =
      Codec.from(Scalar.INT, (out, value) -> out.writeLong(value), in -> (int) in.readLong());
  private static final Codec<Long> LONG =
      Codec.from(Scalar.LONG, RowWriter::writeLong, RowReader::readLong);
  private static final Codec<Float> FLOAT =
      Codec.from(Scalar.FLOAT, RowWriter::writeFloat, RowReader::readFloat);
  private static final Codec<Double> DOUBLE =
      Codec.from(Scalar.DOUBLE, RowWriter::writeDouble, RowReader::readDouble);

  private static final Map<Type, Codec<?>> SCALARS =
      Map.ofEntries(
          Map.entry(boolean.class, BOOLEAN),
          Map.entry(Boolean.class, BOOLEAN),
          Map.entry(int.class, INT),
          Map.entry(Integer.class, INT),
          Map.entry(long.class, LONG),
          Map.entry(Long.class, LONG),
          Map.entry(float.class, FLOAT),
          Map.entry(Float.class, FLOAT),
          Map.entry(double.class, DOUBLE),
          Map.entry(Double.class, DOUBLE),
          Map.entry(
              String.class,
              Codec.from(Scalar.STRING, RowWriter::writeString, RowReader::readString)),
          Map.entry(
              Utf8.class,
              Codec.<Utf8>from(
                  Scalar.STRING, (out, text) -> text.writeTo(out), RowReader::readText)),
          Map.entry(
              BigDecimal.class,
              Codec.from(Scalar.DECIMAL, RowWriter::writeDecimal, RowReader::readDecimal)),
          Map.entry(
              LocalDate.class, Codec.from(Scalar.DATE, RowWriter::writeDate, RowReader::readDate)),
          Map.entry(
              Instant.class,
              Codec.from(Scalar.INSTANT, RowWriter::writeInstant, RowReader::readInstant)),
          Map.entry(UUID.class, Codec.from(Scalar.UUID, RowWriter::writeUuid, RowReader::readUuid)),
          Map.entry(
              byte[].class,
              Codec.from(Scalar.BYTES, RowWriter::writeBinary, RowReader::readBinary)));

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

  static boolean isScalar(Codec<?> codec) {
    return SCALARS.containsValue(codec);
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
    if (type instanceof ParameterizedType generic && generic.getRawType() == Set.class) {
      return CollectionCodecs.set(derive(generic.getActualTypeArguments()[0], enclosing));
    }
    if (type instanceof ParameterizedType generic && generic.getRawType() == Map.class) {
      Type[] parts = generic.getActualTypeArguments();
      return CollectionCodecs.map(derive(parts[0], enclosing), derive(parts[1], enclosing));
    }
    throw Unsavable.type(type);
  }

  private static Codec<Object> ofEnum(Object[] constants) {
    return Codec.from(
        new Shape.Choice(Arrays.stream(constants).map(c -> ((Enum<?>) c).name()).toList()),
        (out, value) -> out.writeLong(((Enum<?>) value).ordinal()),
        in -> constants[(int) in.readLong()]);
  }
}
