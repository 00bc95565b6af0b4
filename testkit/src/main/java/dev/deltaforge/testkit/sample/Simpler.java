package dev.deltaforge.testkit.sample;

import dev.deltaforge.api.codec.Utf8;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Lists values that are like a given one but strictly simpler, the simplest first. */
public final class Simpler {
  private Simpler() {}

  /** Returns simpler values of the same type. There are none for a type that is not known. */
  @SuppressWarnings("unchecked") // Each case keeps the type of its value.
  public static <T> Stream<T> than(T value) {
    return (Stream<T>) candidates(value).filter(other -> !other.equals(value)).distinct();
  }

  /** Returns the list without a half, then without a quarter, and so on to single elements. */
  public static <T> Stream<List<T>> shorter(List<T> list) {
    return Stream.iterate((list.size() + 1) / 2, gap -> gap > 0, gap -> gap / 2)
        .flatMap(
            gap ->
                Stream.iterate(0, from -> from < list.size(), from -> from + gap)
                    .map(
                        from -> replace(list, from, Math.min(from + gap, list.size()), List.of())));
  }

  /** Returns the list with one element made simpler. */
  public static <T> Stream<List<T>> inOneElement(List<T> list, Function<T, Stream<T>> simpler) {
    return IntStream.range(0, list.size())
        .boxed()
        .flatMap(i -> simpler.apply(list.get(i)).map(it -> replace(list, i, i + 1, List.of(it))));
  }

  private static Stream<?> candidates(Object value) {
    if (value instanceof Record record) {
      return inOneElement(Records.fieldsOf(record), Simpler::than)
          .flatMap(fields -> Records.of(record.getClass(), fields).stream());
    } else if (value instanceof List<?> list) {
      return lists(list);
    } else if (value instanceof Set<?> set) {
      return lists(new ArrayList<>(set)).map(LinkedHashSet::new);
    } else if (value instanceof Map<?, ?> map) {
      return maps(map);
    } else if (value instanceof byte[] bytes) {
      return IntStream.range(0, Math.min(2, bytes.length))
          .mapToObj(halves -> Arrays.copyOf(bytes, halves * bytes.length / 2));
    } else if (value instanceof Instant time) {
      return Stream.of(Instant.EPOCH, time.truncatedTo(ChronoUnit.DAYS));
    } else if (value instanceof LocalDate) {
      return Stream.of(LocalDate.EPOCH);
    } else if (value instanceof UUID) {
      return Stream.of(new UUID(0, 0));
    } else if (value instanceof Float number) {
      return Stream.of(0f, (float) number.longValue());
    } else if (value instanceof Optional<?> maybe) {
      return Stream.concat(
          Stream.of(Optional.empty()), maybe.stream().flatMap(Simpler::than).map(Optional::of));
    } else if (value instanceof String text) {
      return shorter(text.codePoints().mapToObj(Character::toString).toList())
          .map(letters -> String.join("", letters));
    } else if (value instanceof Utf8 text) {
      return than(text.toString()).map(simpler -> Utf8.of((String) simpler));
    } else if (value instanceof Long number) {
      return Stream.of(0L, number / 10, number / 2);
    } else if (value instanceof Integer number) {
      return Stream.of(0, number / 10, number / 2);
    } else if (value instanceof BigDecimal number) {
      return Stream.of(BigDecimal.ZERO, number.setScale(0, RoundingMode.DOWN));
    } else if (value instanceof Double number) {
      return Stream.of(0.0, (double) number.longValue(), Math.round(number * 10) / 10.0);
    }
    return value instanceof Boolean ? Stream.of(false) : Stream.empty();
  }

  private static <T> Stream<List<T>> lists(List<T> list) {
    return Stream.concat(shorter(list), inOneElement(list, Simpler::than));
  }

  /** Returns the map with fewer entries, and then with one value made simpler. */
  private static <K, V> Stream<Map<K, V>> maps(Map<K, V> map) {
    List<Map.Entry<K, V>> entries = new ArrayList<>(map.entrySet());
    return Stream.concat(
            shorter(entries),
            inOneElement(
                entries, entry -> than(entry.getValue()).map(it -> Map.entry(entry.getKey(), it))))
        .map(
            kept -> {
              Map<K, V> simpler = new LinkedHashMap<>();
              kept.forEach(entry -> simpler.put(entry.getKey(), entry.getValue()));
              return simpler;
            });
  }

  private static <T> List<T> replace(List<T> list, int from, int to, List<T> replacement) {
    List<T> changed = new ArrayList<>(list.subList(0, from));
    changed.addAll(replacement);
    changed.addAll(list.subList(to, list.size()));
    return changed;
  }
}
