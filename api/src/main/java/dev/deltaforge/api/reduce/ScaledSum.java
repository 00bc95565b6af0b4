package dev.deltaforge.api.reduce;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Scales;
import dev.deltaforge.api.codec.Shape;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;

/**
 * An invertible reducer whose values hold decimals. Subtraction does not restore a scale: 100.00 +
 * 0.0001 - 0.0001 is 100.0000. So the sum carries a count of its rows for each scale, and each of
 * the result's decimals gets the largest scale that a live row has in that field.
 *
 * <p>Rows and sums are saved without scales. So a reducer that looks a decimal up, as a histogram
 * does, finds the same {@code BigDecimal} when a row is retracted as when it was added.
 */
final class ScaledSum<T, V, R> implements Reducer.Invertible<T, ScaledSum.Sum<V>, R> {
  private static final Codec<List<Count>> COUNTS = Codec.of(Count.class).list();

  private final Invertible<T, V, R> plain;
  private final Codec<V> plainValues;
  private final Codec<Sum<V>> values;

  /** The counts are sorted by field and then by scale, and none of them is zero. */
  record Sum<V>(V value, List<Count> counts) {}

  /** So many rows have this scale, which is positive, in this decimal field. */
  record Count(int field, int scale, long rows) {
    long order() {
      return (long) field << Integer.SIZE | scale;
    }
  }

  ScaledSum(Invertible<T, V, R> plain) {
    this.plain = plain;
    plainValues = plain.values();
    Codec<V> numbers = Scales.dropped(plainValues);
    values =
        Codec.from(
            new Shape.Struct(
                List.of(
                    new Shape.Field("value", plainValues.shape()),
                    new Shape.Field("counts", COUNTS.shape()))),
            (out, sum) -> {
              numbers.write(out, sum.value());
              writeCounts(out, sum.counts());
            },
            in -> new Sum<>(plainValues.read(in), COUNTS.read(in)));
  }

  Invertible<T, V, R> plain() {
    return plain;
  }

  /** Appends what {@link #COUNTS} would, in a fraction of the time. */
  static void writeCounts(RowWriter out, List<Count> counts) {
    for (int i = 0; i < counts.size(); i++) {
      Count count = counts.get(i);
      out.writeBoolean(true);
      out.writeLong(count.field);
      out.writeLong(count.scale);
      out.writeLong(count.rows);
    }
    out.writeBoolean(false);
  }

  /** Reads the start of the counts of a single decimal, and returns its scale or else 0. */
  static int readOnlyScale(RowReader counts) {
    if (!counts.readBoolean()) {
      return 0;
    }
    counts.readLong();
    return (int) counts.readLong();
  }

  @Override
  public Codec<Sum<V>> values() {
    return values;
  }

  @Override
  public Codec<R> results() {
    return plain.results();
  }

  @Override
  public Sum<V> valueOf(T row) {
    V value = plain.valueOf(row);
    if (value instanceof BigDecimal only) {
      return new Sum<>(value, countsOf(0, only));
    }
    List<Count> counts = List.of();
    for (Scales.Found decimal : Scales.decimalsIn(plainValues, value)) {
      counts = add(counts, countsOf(decimal.field(), decimal.value()));
    }
    return new Sum<>(value, counts);
  }

  private static List<Count> countsOf(int field, BigDecimal one) {
    return one.scale() > 0 ? List.of(new Count(field, one.scale(), 1)) : List.of();
  }

  @Override
  public Sum<V> zero() {
    return new Sum<>(plain.zero(), List.of());
  }

  @Override
  public Sum<V> add(Sum<V> a, Sum<V> b) {
    return new Sum<>(plain.add(a.value(), b.value()), add(a.counts(), b.counts()));
  }

  @Override
  public Sum<V> negate(Sum<V> sum) {
    List<Count> counts = new ArrayList<>(sum.counts());
    counts.replaceAll(count -> new Count(count.field(), count.scale(), -count.rows()));
    return new Sum<>(plain.negate(sum.value()), counts);
  }

  @Override
  public R result(Sum<V> sum, long rows) {
    V value = Scales.replace(plainValues, sum.value(), decimal -> rescaled(decimal, sum.counts()));
    return plain.result(value, rows);
  }

  private static List<Count> add(List<Count> a, List<Count> b) {
    List<Count> sum = new ArrayList<>(Math.max(a.size(), b.size()));
    int j = 0;
    for (Count left : a) {
      while (j < b.size() && b.get(j).order() < left.order()) {
        sum.add(b.get(j++));
      }
      boolean paired = j < b.size() && b.get(j).order() == left.order();
      long rows = left.rows() + (paired ? b.get(j++).rows() : 0);
      if (rows != 0) {
        sum.add(new Count(left.field(), left.scale(), rows));
      }
    }
    while (j < b.size()) {
      sum.add(b.get(j++));
    }
    return sum;
  }

  /** Only adds or removes zeros, and never rounds. */
  private static BigDecimal rescaled(Scales.Found decimal, List<Count> counts) {
    int scale = 0;
    for (Count count : counts) {
      if (count.field() == decimal.field()) {
        scale = count.scale();
      }
    }
    BigDecimal natural = Scales.drop(decimal.value());
    return scale > 0 && natural.scale() < scale ? natural.setScale(scale) : natural;
  }
}
