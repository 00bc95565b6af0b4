package dev.deltaforge.api.reduce;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.Scales;
import dev.deltaforge.api.codec.Unit;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;

/** The usual reducers, and short ways to write one's own. */
public final class Reducers {
  private static final Codec<Long> LONGS = Codec.of(Long.class);
  private static final Codec<Double> DOUBLES = Codec.of(Double.class);

  // By these, BuiltInReducers knows the sums that need no reducer to be added.
  static final BinaryOperator<WideSum> ADD_LONGS = WideSum::plus;
  static final BinaryOperator<BigDecimal> ADD_DECIMALS = BigDecimal::add;

  private Reducers() {}

  /** Counts rows. */
  public static <T> Reducer.Invertible<T, ?, Long> count() {
    return ofCount(LONGS, rows -> rows);
  }

  /** Sums 64-bit integers. A total that does not fit fails the run, but a subtotal need not fit. */
  public static <T> Reducer.Invertible<T, ?, Long> sum(ToLongFunction<? super T> value) {
    return ofLongs(value, LONGS, (sum, rows) -> sum.toLong());
  }

  /** Sums decimals exactly, as money needs. A sum has the largest scale among its live rows. */
  public static <T> Reducer.Invertible<T, ?, BigDecimal> decimalSum(
      Function<? super T, BigDecimal> value) {
    return invertible(BigDecimal.class, value, BigDecimal.ZERO, ADD_DECIMALS, BigDecimal::negate);
  }

  /** Sums finite doubles with no rounding but the last, so that order cannot matter. */
  public static <T> Reducer.Invertible<T, ?, Double> exactSum(ToDoubleFunction<? super T> value) {
    return ofDoubles(value, (sum, rows) -> sum.doubleValue());
  }

  /** Averages finite doubles, from their exact sum. */
  public static <T> Reducer.Invertible<T, ?, Double> mean(ToDoubleFunction<? super T> value) {
    return ofDoubles(value, new Mean());
  }

  /** Not a lambda, since only its name tells a mean from an exact sum in a plan's fingerprint. */
  private record Mean() implements BiFunction<BigDecimal, Long, Double> {
    @Override
    public Double apply(BigDecimal sum, Long rows) {
      return sum.divide(BigDecimal.valueOf(rows), MathContext.DECIMAL128).doubleValue();
    }
  }

  /** Sums 64-bit integers and counts them, with one saved row for both. */
  public static <T> Reducer.Invertible<T, ?, Tally> tally(ToLongFunction<? super T> value) {
    return ofLongs(value, Codec.of(Tally.class), (sum, rows) -> new Tally(rows, sum.toLong()));
  }

  /** The result of {@link #tally}. */
  public record Tally(long count, long sum) {}

  /** Finds the least value. */
  public static <T, V> Reducer.Ordered<T, V, V> min(
      Class<V> type, Function<? super T, ? extends V> value) {
    return new OrderedOf<T, V, V>(Codec.of(type), value, 1, Codec.of(type), first -> first.get(0));
  }

  /** Finds the greatest value. */
  public static <T, V> Reducer.Ordered<T, V, V> max(
      Class<V> type, Function<? super T, ? extends V> value) {
    Codec<V> codec = Codec.of(type);
    return new OrderedOf<T, V, V>(codec.descending(), value, 1, codec, first -> first.get(0));
  }

  /**
   * Lists the first {@code k} values. Records are ordered field by field; mark a field {@link
   * dev.deltaforge.api.codec.Descending} to put its greatest first.
   */
  public static <T, V> Reducer.Ordered<T, V, List<V>> top(
      int k, Class<V> type, Function<? super T, ? extends V> value) {

    Codec<V> codec = Codec.of(type);
    return new OrderedOf<T, V, List<V>>(codec, value, k, codec.list(), List::copyOf);
  }

  /** Sums values in a group of one's own, which must obey {@link Reducer.Invertible}'s laws. */
  public static <T, V> Reducer.Invertible<T, V, V> invertible(
      Class<V> type,
      Function<? super T, ? extends V> value,
      V zero,
      BinaryOperator<V> add,
      UnaryOperator<V> negate) {
    Codec<V> codec = Codec.of(type);
    return new InvertibleOf<T, V, V>(codec, value, zero, add, negate, codec, (sum, rows) -> sum);
  }

  /** Merges values with an associative and commutative function. */
  public static <T, V> Reducer.Mergeable<T, V, V> merging(
      Class<V> type, Function<? super T, ? extends V> value, BinaryOperator<V> merge) {
    return new MergeableOf<T, V>(Codec.of(type), value, merge);
  }

  /** Gives the same result for every group, so that only a key's coming or going is a change. */
  public static <T> Reducer.Invertible<T, ?, Boolean> presence() {
    return ofCount(Codec.of(Boolean.class), rows -> true);
  }

  private static <T, R> InvertibleOf<T, Unit, R> ofCount(
      Codec<R> results, Function<Long, R> result) {
    Unit unit = new Unit();
    return new InvertibleOf<>(
        Codec.of(Unit.class),
        row -> unit,
        unit,
        (a, b) -> unit,
        a -> unit,
        results,
        (sum, rows) -> result.apply(rows));
  }

  private static <T, R> InvertibleOf<T, WideSum, R> ofLongs(
      ToLongFunction<? super T> value, Codec<R> results, BiFunction<WideSum, Long, R> result) {
    return new InvertibleOf<>(
        Codec.of(WideSum.class),
        row -> new WideSum(value.applyAsLong(row), 0),
        WideSum.ZERO,
        ADD_LONGS,
        WideSum::negate,
        results,
        result);
  }

  private static <T> InvertibleOf<T, BigDecimal, Double> ofDoubles(
      ToDoubleFunction<? super T> value, BiFunction<BigDecimal, Long, Double> result) {
    return new InvertibleOf<>(
        Scales.dropped(Codec.of(BigDecimal.class)),
        row -> new BigDecimal(value.applyAsDouble(row)),
        BigDecimal.ZERO,
        BigDecimal::add,
        BigDecimal::negate,
        DOUBLES,
        result);
  }
}
