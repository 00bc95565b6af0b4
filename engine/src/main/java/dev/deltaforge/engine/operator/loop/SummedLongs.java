package dev.deltaforge.engine.operator.loop;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.reduce.BuiltInReducers;
import dev.deltaforge.api.reduce.Reducer;
import dev.deltaforge.api.reduce.WideSum;
import dev.deltaforge.engine.operator.OperatorFailures;
import dev.deltaforge.engine.shuffle.Weights;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * The inbox of a built-in sum of longs. It has the entries of {@link Inbox.Summed}, but needs no
 * codec and no check of the laws. journal/loops.md has what that gains.
 */
final class SummedLongs<R> implements Inbox<R> {
  private final Reducer.Invertible<?, WideSum, R> reducer;
  private final RowReader in;
  private final RowWriter out;
  private long count;
  private WideSum sum = WideSum.ZERO;

  private SummedLongs(Reducer.Invertible<?, WideSum, R> reducer, RowReader in, RowWriter out) {
    this.reducer = reducer;
    this.in = in;
    this.out = out;
  }

  @SuppressWarnings("unchecked") // Its zero shows the type of its values.
  static <R> Optional<Supplier<Inbox<R>>> makerIfFit(Reducer.Invertible<?, ?, R> reducer) {
    if (BuiltInReducers.fixedPointOf(reducer).isEmpty() || !(reducer.zero() instanceof WideSum)) {
      return Optional.empty();
    }
    RowReader in = new RowReader();
    RowWriter out = new RowWriter();
    return Optional.of(
        () -> new SummedLongs<>((Reducer.Invertible<?, WideSum, R>) reducer, in, out));
  }

  @Override
  public void add(byte[] bytes, int from, int to, long weight) {
    count = Weights.plus(count, Math.multiplyExact(in.reset(bytes, from).readLong(), weight));
    sum = sum.plus(in.readLong(), in.readLong(), weight);
  }

  @Override
  public void addAll(Inbox<R> other) {
    count = Weights.plus(count, ((SummedLongs<R>) other).count);
    sum = sum.plus(((SummedLongs<R>) other).sum);
  }

  @Override
  public List<byte[]> entries() {
    if ((count | sum.low() | sum.carry()) == 0) {
      return List.of();
    }
    out.truncate(0).writeLong(count);
    out.writeLong(sum.low());
    out.writeLong(sum.carry());
    return List.of(out.toArray());
  }

  @Override
  public Optional<R> result() {
    if (count < 0) {
      throw OperatorFailures.belowZero();
    }
    return count == 0 ? Optional.empty() : Optional.of(reducer.result(sum, count));
  }
}
