package dev.deltaforge.api.codec;

import static java.math.BigDecimal.ONE;
import static java.math.BigDecimal.TEN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class CodecTest {
  private static final Comparator<String> BY_UTF8 =
      Comparator.comparing(text -> text.getBytes(UTF_8), Arrays::compareUnsigned);
  private static final List<String> LETTERS =
      List.of("\0", "\1", "\2", "a", "b", "?", "é", "\uFFFD", "\uFFFF", "😀", "x".repeat(70));

  enum Colour {
    RED,
    GREEN
  }

  record Ranked(@Descending long score, @Descending String name, BigDecimal price) {}

  record Nested(
      @Named("is_on") boolean on, int n, Colour colour, Optional<String> note, List<Ranked> all) {}

  record Priced(@Descending Optional<BigDecimal> price, String name) {}

  record Loop(List<Loop> more) {}

  record Opaque(Object anything) {}

  record Texts(String plain, @Descending String reversed) {}

  record Undecoded(Utf8 plain, @Descending Utf8 reversed) {}

  @Test
  void utf8IsSavedAsAStringIs() {
    assertThat(Codec.of(Undecoded.class).shape()).isEqualTo(Codec.of(Texts.class).shape());
    for (String first : LETTERS) {
      for (String second : List.of("", "\0", "é?", "\uD800?")) {
        String text = first + second;
        Undecoded row = new Undecoded(Utf8.of(text), Utf8.of(text));
        RowWriter asStrings = new RowWriter();
        RowWriter asUtf8 = new RowWriter();
        Codec.of(Texts.class).write(asStrings, new Texts(text, text));
        Codec.of(Undecoded.class).write(asUtf8, row);

        Undecoded read = Codec.of(Undecoded.class).read(new RowReader().reset(asUtf8.bytes(), 0));

        assertThat(asUtf8.toArray()).isEqualTo(asStrings.toArray());
        assertThat(read).isEqualTo(row);
        assertThat(read.plain().toString()).isEqualTo(text.replace('\uD800', '\uFFFD'));
      }
    }
  }

  @Test
  void utf8FromBytesIsAlwaysValid() {
    byte[] bytes = {'a', (byte) 0xC3, (byte) 0xA9, 'b'};

    assertThat(Utf8.of(bytes, 1, 4)).isEqualTo(Utf8.of("éb"));
    assertThat(Utf8.of(bytes, 0, 2)).isEqualTo(Utf8.of("a\uFFFD"));
    assertThat(Utf8.of(bytes, 2, 2).length()).isZero();
  }

  @Test
  void longsKeepTheirOrder() {
    holds(Codec.of(Long.class), CodecTest::anyLong, Comparator.naturalOrder());
  }

  @Test
  void doublesKeepTheirOrder() {
    double[] odd = {0.0, -0.0, Double.NaN, Double.NEGATIVE_INFINITY, Double.MIN_VALUE};
    holds(
        Codec.of(Double.class),
        random -> random.nextBoolean() ? odd[random.nextInt(odd.length)] : random.nextGaussian(),
        Comparator.naturalOrder());
  }

  @Test
  void decimalsKeepTheirOrderWhateverTheirScale() {
    Codec<BigDecimal> codec = Scales.dropped(Codec.of(BigDecimal.class));
    holds(codec, CodecTest::anyDecimal, Comparator.naturalOrder());
    holds(codec.descending(), CodecTest::anyDecimal, Comparator.reverseOrder());
  }

  @Test
  void decimalsKeepTheirScaleAndSortByNumberFirst() {
    holdsExactly(Codec.of(BigDecimal.class), CodecTest::anyDecimal, Comparator.naturalOrder());
    holdsExactly(
        Codec.of(BigDecimal.class).descending(), CodecTest::anyDecimal, Comparator.reverseOrder());
  }

  @Test
  void decimalsComeBackFromTheEndsOfTheirRange() {
    Codec<BigDecimal> codec = Codec.of(BigDecimal.class);
    for (int scale : new int[] {Integer.MIN_VALUE, -41, -40, -39, 0, Integer.MAX_VALUE}) {
      for (long digits : new long[] {0, 1, -100, 999_999_999_999_999_999L, Long.MIN_VALUE}) {
        BigDecimal value = new BigDecimal(BigInteger.valueOf(digits), scale);

        assertThat(codec.read(new RowReader().reset(encode(codec, value), 0))).isEqualTo(value);
      }
    }
  }

  @Test
  void scalesCanBeComparedAfterAllOtherFields() {
    Function<Random, Priced> any =
        random -> new Priced(Optional.of(anyDecimal(random)), anyString(random));
    Comparator<Priced> order =
        Comparator.comparing((Priced it) -> it.price().get(), Comparator.reverseOrder())
            .thenComparing(Priced::name, BY_UTF8);

    holdsExactly(Scales.comparedLast(Codec.of(Priced.class)), any, order);
    holdsExactly(Scales.comparedLast(Codec.of(Priced.class).descending()), any, order.reversed());
  }

  @Test
  void stringsSortByTheirUtf8Bytes() {
    holds(Codec.of(String.class), CodecTest::anyString, BY_UTF8);
  }

  @Test
  void recordsSortFieldByField() {
    holds(
        Scales.dropped(Codec.of(Ranked.class)),
        random -> new Ranked(random.nextInt(3), anyString(random), anyDecimal(random)),
        Comparator.comparing(Ranked::score, Comparator.reverseOrder())
            .thenComparing(Ranked::name, BY_UTF8.reversed())
            .thenComparing(Ranked::price));
  }

  @Test
  void nestedValuesComeBack() {
    Codec<Nested> codec = Codec.of(Nested.class);
    Nested value =
        new Nested(
            true, -7, Colour.GREEN, Optional.of(""), List.of(new Ranked(1, "a", BigDecimal.TEN)));

    assertThat(codec.read(new RowReader().reset(encode(codec, value), 0))).isEqualTo(value);
    assertThat(((Shape.Struct) codec.shape()).names()).startsWith("is_on", "n");
  }

  @Test
  void anUnpairedSurrogateBecomesTheReplacementCharacter() {
    Codec<String> codec = Codec.of(String.class);

    assertThat(encode(codec, "a\uD800?\uDC00😀")).isEqualTo(encode(codec, "a\uFFFD?\uFFFD😀"));
  }

  @Test
  void aTypeWithoutCodecIsNamedWithItsField() {
    assertThatThrownBy(() -> Codec.of(Opaque.class)).hasMessageContaining("Opaque.anything");
    assertThatThrownBy(() -> Codec.of(Loop.class)).hasMessageContaining("contains itself");
  }

  @Test
  void floatsKeepTheirOrderAndHaveOneNan() {
    float[] odd = {0f, -0f, Float.NaN, Float.intBitsToFloat(-1), Float.NEGATIVE_INFINITY};
    holdsBothWays(
        Codec.of(Float.class),
        random ->
            random.nextBoolean()
                ? odd[random.nextInt(odd.length)]
                : Float.intBitsToFloat(random.nextInt()),
        Comparator.naturalOrder());
  }

  @Test
  void datesAndInstantsKeepTheirOrder() {
    holdsBothWays(
        Codec.of(LocalDate.class),
        random -> LocalDate.ofEpochDay(anyLong(random) % LocalDate.MAX.toEpochDay()),
        Comparator.naturalOrder());
    holdsBothWays(
        Codec.of(Instant.class),
        random -> Instant.ofEpochSecond(anyLong(random) >> 9, anyLong(random) % 1_000_000_000),
        Comparator.naturalOrder());
  }

  @Test
  void uuidsSortAsTheirText() {
    holdsBothWays(
        Codec.of(UUID.class),
        random -> new UUID(anyLong(random), anyLong(random)),
        Comparator.comparing(UUID::toString));
  }

  @Test
  void arraysSortByTheirUnsignedBytes() {
    holdsBothWays(
        Codec.of(byte[].class),
        random -> {
          byte[] bytes = new byte[random.nextInt(12)];
          for (int i = 0; i < bytes.length; i++) {
            bytes[i] = (byte) random.nextInt(-2, 3);
          }
          return bytes;
        },
        Arrays::compareUnsigned);
  }

  record Tagged(Set<String> tags, Map<Long, Set<String>> byCount) {}

  @Test
  void setsAndMapsSortAsTheListsOfTheirSortedEntries() {
    Comparator<Set<String>> sets =
        Comparator.comparing(
            set -> set.stream().sorted(BY_UTF8).toArray(String[]::new),
            (a, b) -> Arrays.compare(a, b, BY_UTF8));
    Comparator<Map.Entry<Long, Set<String>>> entries =
        Map.Entry.<Long, Set<String>>comparingByKey().thenComparing(Map.Entry::getValue, sets);
    Comparator<Map<Long, Set<String>>> maps =
        (a, b) -> {
          var others = new TreeMap<>(b).entrySet().iterator();
          for (var entry : new TreeMap<>(a).entrySet()) {
            int order = others.hasNext() ? entries.compare(entry, others.next()) : 1;
            if (order != 0) {
              return order;
            }
          }
          return others.hasNext() ? -1 : 0;
        };
    holdsBothWays(
        Codec.of(Tagged.class),
        random -> {
          Map<Long, Set<String>> map = new LinkedHashMap<>();
          random.longs(random.nextInt(4), -2, 2).forEach(key -> map.put(key, anySet(random)));
          return new Tagged(anySet(random), map);
        },
        Comparator.comparing(Tagged::tags, sets).thenComparing(Tagged::byCount, maps));
  }

  @Test
  void setsAndMapsAreReadInOrderAndCannotBeChanged() {
    Codec<Tagged> codec = Codec.of(Tagged.class);
    Tagged value =
        new Tagged(Set.of("q", "b", "ab", "B"), Map.of(17L, Set.of(), -1L, Set.of(), 2L, Set.of()));

    Tagged read = codec.read(new RowReader().reset(encode(codec, value), 0));

    assertThat(read.tags()).isUnmodifiable().containsExactly("B", "ab", "b", "q");
    assertThat(read.byCount().keySet()).containsExactly(-1L, 2L, 17L);
    assertThat(read.byCount()).isUnmodifiable();
  }

  record Prices(Set<String> shops, Map<String, BigDecimal> byShop) {}

  @Test
  void keysThatAreSavedAlikeAreOneUnlessTheirValuesDiffer() {
    Codec<Prices> codec = Codec.of(Prices.class);
    Set<String> alike = Set.of("\uD800", "\uD801");

    assertThat(encode(codec, new Prices(alike, Map.of("\uD800", ONE, "\uD801", ONE))))
        .isEqualTo(encode(codec, new Prices(Set.of("\uFFFD"), Map.of("\uFFFD", ONE))));
    assertThatThrownBy(() -> encode(codec, new Prices(alike, Map.of("\uD800", ONE, "\uD801", TEN))))
        .hasMessageContaining("two keys that are saved alike");
  }

  @Test
  void theValuesOfAMapLoseTheirScalesInAKey() {
    Codec<Prices> codec = Scales.dropped(Codec.of(Prices.class));

    assertThat(encode(codec, new Prices(Set.of("a"), Map.of("a", new BigDecimal("1.00")))))
        .isEqualTo(encode(codec, new Prices(Set.of("a"), Map.of("a", ONE))));
  }

  @Test
  void aNullIsNamedWithItsRecordAndField() {
    Codec<Nested> codec = Codec.of(Nested.class);
    List<Ranked> nameless = List.of(new Ranked(1, null, ONE));
    List<Ranked> hole = Collections.singletonList(null);

    assertThatThrownBy(() -> encode(codec, new Nested(true, 1, Colour.RED, null, List.of())))
        .hasMessageStartingWith("Nested.note is null");
    assertThatThrownBy(
            () -> encode(codec, new Nested(true, 1, Colour.RED, Optional.empty(), nameless)))
        .hasMessageStartingWith("Ranked.name is null");
    assertThatThrownBy(() -> encode(codec, new Nested(true, 1, Colour.RED, Optional.empty(), hole)))
        .hasMessageStartingWith("Nested.all holds a null");
    assertThatThrownBy(
            () ->
                encode(
                    Codec.of(Prices.class),
                    new Prices(Set.of(), Collections.singletonMap("a", null))))
        .hasMessageStartingWith("Prices.byShop holds a null");
  }

  @Test
  void anUnsupportedTypeComesWithAdvice() {
    record Local(List<LocalDateTime> at) {}
    record Small(short n) {}
    record Concrete(TreeMap<String, Long> counts) {}
    record Hashes(Set<List<byte[]>> all) {}
    record Histogram(Map<Ranked, Long> counts) {}
    record Sparse(Map<Optional<String>, Long> counts) {}

    assertThatThrownBy(() -> Codec.of(Local.class))
        .hasMessageContainingAll("Local.at", "Use Instant");
    assertThatThrownBy(() -> Codec.of(Small.class)).hasMessageContainingAll("Small.n", "Use int");
    assertThatThrownBy(() -> Codec.of(Concrete.class))
        .hasMessageContainingAll("Concrete.counts", "as Map<K, V>");
    assertThatThrownBy(() -> Codec.of(Hashes.class))
        .hasMessageContainingAll("Hashes.all", "byte[]");
    assertThatThrownBy(() -> Codec.of(Histogram.class))
        .hasMessageContainingAll("Histogram.counts", "cannot hold a BigDecimal");
    assertThatThrownBy(() -> Codec.of(Sparse.class))
        .hasMessageContainingAll("Sparse.counts", "cannot be Optionals");
  }

  /** Also checks that no value starts with FF FF, which marks a stored record's schema version. */
  private static <T> void holdsBothWays(
      Codec<T> codec, Function<Random, T> any, Comparator<T> order) {
    holds(codec, any, order);
    holds(codec.descending(), any, order.reversed());
    Random random = new Random(3);
    for (int i = 0; i < 2_000; i++) {
      assertThat(Arrays.copyOf(encode(codec, any.apply(random)), 2))
          .isNotEqualTo(new byte[] {-1, -1});
    }
  }

  private static Set<String> anySet(Random random) {
    Set<String> set = new LinkedHashSet<>();
    random.ints(random.nextInt(4), 0, LETTERS.size()).forEach(i -> set.add(LETTERS.get(i)));
    return set;
  }

  /** Checks that values come back, that bytes sort as values do, and that the shape finds ends. */
  private static <T> void holds(Codec<T> codec, Function<Random, T> any, Comparator<T> order) {
    Random random = new Random(1);
    for (int i = 0; i < 20_000; i++) {
      T a = any.apply(random);
      T b = any.apply(random);
      byte[] bytes = encode(codec, a);
      RowReader in = new RowReader();

      assertThat(codec.read(in.reset(bytes, 0))).usingComparator(order).isEqualTo(a);
      assertThat(Integer.signum(Arrays.compareUnsigned(bytes, encode(codec, b))))
          .as("%s against %s", a, b)
          .isEqualTo(Integer.signum(order.compare(a, b)));
      codec.shape().skip(in.reset(Arrays.copyOf(bytes, bytes.length + 9), 0));
      assertThat(in.position()).isEqualTo(bytes.length);
    }
  }

  /** As {@link #holds}, for a codec that also tells apart values that the order does not. */
  private static <T> void holdsExactly(
      Codec<T> codec, Function<Random, T> any, Comparator<T> order) {
    holds(codec, any, order.thenComparing(value -> encode(codec, value), Arrays::compareUnsigned));
    Random random = new Random(2);
    for (int i = 0; i < 20_000; i++) {
      T value = any.apply(random);
      assertThat(codec.read(new RowReader().reset(encode(codec, value), 0))).isEqualTo(value);
    }
  }

  private static long anyLong(Random random) {
    return random.nextLong() >> random.nextInt(64);
  }

  private static BigDecimal anyDecimal(Random random) {
    long digits = random.nextBoolean() ? random.nextInt(41) * 5L - 100 : anyLong(random);
    return new BigDecimal(BigInteger.valueOf(digits), random.nextInt(7) - 3);
  }

  private static String anyString(Random random) {
    StringBuilder text = new StringBuilder();
    random.ints(random.nextInt(4), 0, LETTERS.size()).forEach(i -> text.append(LETTERS.get(i)));
    return text.toString();
  }

  private static <T> byte[] encode(Codec<T> codec, T value) {
    RowWriter out = new RowWriter();
    codec.write(out, value);
    return out.toArray();
  }
}
