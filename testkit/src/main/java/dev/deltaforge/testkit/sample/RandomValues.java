package dev.deltaforge.testkit.sample;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Draws values of any type that has a codec. Most come from a small set, so that groups have
 * several rows and joins find partners.
 */
public final class RandomValues {
  private static final List<String> WORDS = List.of("a", "b", "c", "B", "7", "é", "𝄞", "");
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
      default ->
          throw new IllegalArgumentException(
              "Cannot draw a %s. Give the check a generator.".formatted(type.getName()));
    };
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
