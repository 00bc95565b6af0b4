package dev.deltaforge.engine.operator.reduce;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.reduce.Reducer;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** The sums of {@link Totals}, as a reducer and as its own codec. */
public record LongSums<S>(List<ToLongFunction<? super S>> terms)
    implements Reducer.Invertible<S, long[], long[]>, Codec<long[]> {
  private static final long[] NONE = {};

  @Override
  public long[] valueOf(S row) {
    long[] sums = zero();
    for (int i = 0; i < sums.length; i++) {
      sums[i] = terms.get(i).applyAsLong(row);
    }
    return sums;
  }

  @Override
  public long[] zero() {
    return terms.isEmpty() ? NONE : new long[terms.size()];
  }

  @Override
  public long[] add(long[] a, long[] b) {
    long[] sums = zero();
    for (int i = 0; i < sums.length; i++) {
      sums[i] = a[i] + b[i];
    }
    return sums;
  }

  @Override
  public long[] negate(long[] value) {
    long[] sums = zero();
    for (int i = 0; i < sums.length; i++) {
      sums[i] = -value[i];
    }
    return sums;
  }

  @Override
  public long[] result(long[] sum, long rows) {
    return sum;
  }

  @Override
  public Codec<long[]> values() {
    return this;
  }

  @Override
  public Codec<long[]> results() {
    return this;
  }

  @Override
  public Shape shape() {
    return new Shape.Struct(
        IntStream.range(0, terms.size())
            .mapToObj(i -> new Shape.Field("sum" + i, Shape.Scalar.LONG))
            .toList());
  }

  @Override
  public void write(RowWriter out, long[] sums) {
    for (long sum : sums) {
      out.writeLong(sum);
    }
  }

  @Override
  public long[] read(RowReader in) {
    long[] sums = zero();
    for (int i = 0; i < sums.length; i++) {
      sums[i] = in.readLong();
    }
    return sums;
  }
}
