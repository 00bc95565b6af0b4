package dev.deltaforge.testkit.sample;

import dev.deltaforge.api.codec.Utf8;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Draws values of any type that has a codec. Most come from a small set, so that groups have
 * several rows and joins find partners.
 */
public final class RandomValues {
  private static final List<String> WORDS = List.of("a", "b", "c", "B", "7", "é", "𝄞", "");

  /** The days just after it lie in two months and two years. */
  private static final LocalDate SOME_DAY = LocalDate.of(2024, 12, 30);

  private static final int ATTEMPTS = 1000;

  private final Random random;

  private RandomValues(Random random) {
    this.random = random;
  }

  public static <T> T of(Class<T> type, Random random) {
    return type.cast(new RandomValues(random).draw(type));
  }

  /** Draws until there is a value, or says that the type needs a generator. */
  public static <T> T firstValid(Class<?> type, Supplier<Optional<T>> draw) {
    return Stream.generate(draw)
        .limit(ATTEMPTS)
        .flatMap(Optional::stream)
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "None of %d drawn values of %s was valid. Give the check a generator for them."
                        .formatted(ATTEMPTS, type.getSimpleName())));
  }

  private Object draw(Type type) {
    if (type instanceof ParameterizedType generic) {
      Supplier<Object> element = () -> draw(generic.getActualTypeArguments()[0]);
      if (generic.getRawType() == Set.class) {
        return new LinkedHashSet<>(Stream.generate(element).limit(random.nextInt(4)).toList());
      } else if (generic.getRawType() == Map.class) {
        Map<Object, Object> map = new LinkedHashMap<>();
        for (int left = random.nextInt(4); left > 0; left--) {
          map.put(element.get(), draw(generic.getActualTypeArguments()[1]));
        }
        return map;
      }
      return generic.getRawType() == Optional.class
          ? Stream.generate(element).limit(random.nextInt(3)).findFirst()
          : Stream.generate(element).limit(random.nextInt(4)).toList();
    }
    Class<?> plain = (Class<?>) type;
    if (plain.isEnum()) {
      return oneOf(List.of(plain.getEnumConstants()));
    }
    return plain.isRecord() ? firstValid(plain, () -> record(plain)) : scalar(plain);
  }

  private Optional<?> record(Class<?> type) {
    return Records.of(
        type,
        Stream.of(type.getRecordComponents()).map(field -> draw(field.getGenericType())).toList());
  }

  private Object scalar(Class<?> type) {
    return switch (type.getName()) {
      case "boolean", "java.lang.Boolean" -> random.nextBoolean();
      case "int", "java.lang.Integer" -> Integer.valueOf(integer());
      case "long", "java.lang.Long" -> Long.valueOf(integer());
      case "double", "java.lang.Double" -> Double.valueOf(integer() / 10.0);
      case "java.math.BigDecimal" -> BigDecimal.valueOf(integer(), random.nextInt(3));
      case "java.lang.String" -> text();
      case "dev.deltaforge.api.codec.Utf8" -> Utf8.of(text());
      case "float", "java.lang.Float" -> Float.valueOf(anyFloat());
      case "java.time.LocalDate" -> SOME_DAY.plusDays(integer());
      case "java.time.Instant" ->
          SOME_DAY.atStartOfDay(ZoneOffset.UTC).toInstant().plusMillis(integer() * 30_000_250L);
      case "java.util.UUID" -> new UUID(integer(), random.nextInt(2));
      case "[B" -> bytes();
      default ->
          throw new IllegalArgumentException(
              "Cannot draw a %s. Give the check a generator.".formatted(type.getName()));
    };
  }

  private byte[] bytes() {
    byte[] bytes = new byte[random.nextInt(3)];
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = (byte) integer();
    }
    return bytes;
  }

  /** Some are large, or else their sums would be exact as doubles. */
  private float anyFloat() {
    int digits = integer();
    return Math.abs(digits) < 500 ? digits / 10f : digits * 1e12f;
  }

  private int integer() {
    return random.nextInt(4) > 0 ? random.nextInt(-1, 5) : random.nextInt(-1000, 1000);
  }

  private String text() {
    return random.nextInt(3) > 0
        ? oneOf(WORDS.subList(0, 3))
        : Stream.generate(() -> oneOf(WORDS))
            .limit(random.nextInt(6))
            .collect(Collectors.joining(" "));
  }

  private <T> T oneOf(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
