package dev.deltaforge.api.reduce;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.Scales;
import dev.deltaforge.api.codec.Shape;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * An invertible reducer whose values hold decimals. Subtraction does not restore a scale: 100.00 +
 * 0.0001 - 0.0001 is 100.0000. So the sum carries a count of its rows for each scale, and each of
 * its decimals gets the largest scale that a live row has in that position.
 */
final class ScaledSum<T, V, R> implements Reducer.Invertible<T, ScaledSum.Sum<V>, R> {
  private static final Codec<List<Count>> COUNTS = Codec.of(Count.class).list();

  private final Invertible<T, V, R> plain;
  private final Codec<V> plainValues;
  private final Codec<Sum<V>> values;

  /** The counts are sorted by position and then by scale, and none of them is zero. */
  record Sum<V>(V value, List<Count> counts) {
    /** The test kit shows a sum to the job's author, who knows only the value. */
    @Override
    public String toString() {
      return value.toString();
    }
  }

  /** So many rows have this scale, which is positive, in the decimal at this position. */
  record Count(int position, int scale, long rows) {
    long order() {
      return (long) position << Integer.SIZE | scale;
    }
  }

  ScaledSum(Invertible<T, V, R> plain) {
    this.plain = plain;
    plainValues = plain.values();
    values =
        Codec.from(
            new Shape.Struct(
                List.of(
                    new Shape.Field("value", plainValues.shape()),
                    new Shape.Field("counts", COUNTS.shape()))),
            (out, sum) -> {
              plainValues.write(out, rescaled(sum));
              COUNTS.write(out, sum.counts());
            },
            in -> new Sum<>(plainValues.read(in), COUNTS.read(in)));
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
    List<BigDecimal> decimals = Scales.decimalsIn(plainValues, value);
    List<Count> counts = new ArrayList<>(decimals.size());
    for (int position = 0; position < decimals.size(); position++) {
      if (decimals.get(position).scale() > 0) {
        counts.add(new Count(position, decimals.get(position).scale(), 1));
      }
    }
    return new Sum<>(value, counts);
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
    counts.replaceAll(count -> new Count(count.position(), count.scale(), -count.rows()));
    return new Sum<>(plain.negate(sum.value()), counts);
  }

  @Override
  public R result(Sum<V> sum, long rows) {
    return plain.result(rescaled(sum), rows);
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
        sum.add(new Count(left.position(), left.scale(), rows));
      }
    }
    while (j < b.size()) {
      sum.add(b.get(j++));
    }
    return sum;
  }

  private V rescaled(Sum<V> sum) {
    return Scales.replace(plainValues, sum.value(), new Rescaler(sum.counts()));
  }

  /** Takes the decimals of one sum in order. It only adds or removes zeros, and never rounds. */
  private static final class Rescaler implements UnaryOperator<BigDecimal> {
    private final List<Count> counts;
    private int position;
    private int next;

    Rescaler(List<Count> counts) {
      this.counts = counts;
    }

    @Override
    public BigDecimal apply(BigDecimal value) {
      int scale = 0;
      while (next < counts.size() && counts.get(next).position() == position) {
        scale = counts.get(next++).scale();
      }
      position++;
      if (scale > 0 && value.scale() == scale) {
        return value;
      }
      BigDecimal natural = Scales.drop(value);
      return scale > 0 && natural.scale() < scale ? natural.setScale(scale) : natural;
    }
  }
}
