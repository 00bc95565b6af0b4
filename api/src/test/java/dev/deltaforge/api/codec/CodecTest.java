package dev.deltaforge.api.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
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
