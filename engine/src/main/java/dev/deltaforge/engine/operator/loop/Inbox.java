package dev.deltaforge.engine.operator.loop;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.reduce.Reducer;
import dev.deltaforge.engine.operator.OperatorFailures;
import dev.deltaforge.engine.operator.reduce.CheckedSum;
import dev.deltaforge.engine.shuffle.Weights;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Some messages to one key, or a change to them. It is written as <em>entries</em>, each a count
 * and a value: one for a sum, and one for each distinct value of an ordered reducer.
 */
interface Inbox<R> {
  /** Adds the entry that lies between two positions, {@code weight} times. */
  void add(byte[] bytes, int from, int to, long weight);

  /** Returns its entries, of which there are none if all have cancelled. */
  List<byte[]> entries();

  /** Returns what the reducer makes of the messages, if there are any. Not for a change. */
  Optional<R> result();

  default void addAll(Inbox<R> other) {
    other.entries().forEach(entry -> add(entry, 0, entry.length, 1));
  }

  /** Returns a maker of empty ones, for one thread. */
  static <R> Supplier<Inbox<R>> maker(Reducer<?, R> reducer) {
    if (reducer instanceof Reducer.Invertible<?, ?, R> sum) {
      return SummedLongs.makerIfFit(sum).orElseGet(() -> Summed.maker(sum));
    }
    return () -> new Sorted<>((Reducer.Ordered<?, ?, R>) reducer);
  }

  /** Appends the entry of one message. */
  static <M> void write(Reducer<M, ?> reducer, M message, RowWriter out) {
    out.writeLong(1);
    if (reducer instanceof Reducer.Invertible<M, ?, ?> sum) {
      Summed.write(sum, message, out);
    } else {
      Sorted.write((Reducer.Ordered<M, ?, ?>) reducer, message, out);
    }
  }

  /** That of an invertible reducer. */
  final class Summed<V, R> implements Inbox<R> {
    private final Reducer.Invertible<?, V, R> reducer;
    private final CheckedSum<V, R> checked;
    private final byte[] zero;
    private final RowReader in;
    private final RowWriter out;
    private long count;

    /** Null until something is added. */
    private V sum;

    private Summed(
        Reducer.Invertible<?, V, R> reducer,
        CheckedSum<V, R> checked,
        byte[] zero,
        RowReader in,
        RowWriter out) {
      this.reducer = reducer;
      this.checked = checked;
      this.zero = zero;
      this.in = in;
      this.out = out;
    }

    static <V, R> Supplier<Inbox<R>> maker(Reducer.Invertible<?, V, R> reducer) {
      CheckedSum<V, R> checked = new CheckedSum<>(reducer);
      RowReader in = new RowReader();
      RowWriter out = new RowWriter();
      out.writeLong(0);
      reducer.values().write(out, reducer.zero());
      byte[] zero = out.toArray();
      return () -> new Summed<>(reducer, checked, zero, in, out);
    }

    static <M, V> void write(Reducer.Invertible<M, V, ?> reducer, M message, RowWriter out) {
      V value = Objects.requireNonNull(reducer.valueOf(message), OperatorFailures.NULL_RESULT);
      reducer.values().write(out, value);
    }

    @Override
    public void add(byte[] bytes, int from, int to, long weight) {
      V before = sum == null ? valueIn(zero) : sum;
      long rows = in.reset(bytes, from).readLong();
      count = Weights.plus(count, Math.multiplyExact(rows, weight));
      sum = checked.add(before, reducer.values().read(in), weight);
    }

    @Override
    public List<byte[]> entries() {
      byte[] entry = sum == null ? zero : encoded();
      return Arrays.equals(entry, zero) ? List.of() : List.of(entry);
    }

    @Override
    public Optional<R> result() {
      if (count < 0) {
        throw OperatorFailures.belowZero();
      }
      return count == 0 ? Optional.empty() : Optional.of(reducer.result(valueIn(encoded()), count));
    }

    private byte[] encoded() {
      out.truncate(0).writeLong(count);
      reducer.values().write(out, sum);
      return out.toArray();
    }

    private V valueIn(byte[] entry) {
      var unusedCount = in.reset(entry, 0).readLong();
      return reducer.values().read(in);
    }
  }

  /** That of an ordered reducer. */
  final class Sorted<V, R> implements Inbox<R> {
    private final Reducer.Ordered<?, V, R> reducer;
    private final Map<byte[], Long> counts = new TreeMap<>(Arrays::compareUnsigned);
    private final RowReader in = new RowReader();

    Sorted(Reducer.Ordered<?, V, R> reducer) {
      this.reducer = reducer;
    }

    static <M, V> void write(Reducer.Ordered<M, V, ?> reducer, M message, RowWriter out) {
      V value = Objects.requireNonNull(reducer.valueOf(message), OperatorFailures.NULL_RESULT);
      reducer.values().write(out, value);
    }

    @Override
    public void add(byte[] bytes, int from, int to, long weight) {
      long more = Math.multiplyExact(in.reset(bytes, from).readLong(), weight);
      counts.merge(
          Arrays.copyOfRange(bytes, in.position(), to),
          more,
          (one, other) -> one + other == 0 ? null : (Long) Weights.plus(one, other));
    }

    @Override
    public List<byte[]> entries() {
      List<byte[]> entries = new ArrayList<>(counts.size());
      RowWriter out = new RowWriter();
      counts.forEach(
          (value, count) -> {
            out.truncate(0).writeLong(count);
            out.writeBytes(value, 0, value.length);
            entries.add(out.toArray());
          });
      return entries;
    }

    @Override
    public Optional<R> result() {
      List<V> first = new ArrayList<>();
      for (Map.Entry<byte[], Long> entry : counts.entrySet()) {
        if (entry.getValue() < 0) {
          throw OperatorFailures.belowZero();
        }
        for (long i = 0; i < entry.getValue() && first.size() < reducer.limit(); i++) {
          first.add(reducer.values().read(in.reset(entry.getKey(), 0)));
        }
      }
      return first.isEmpty() ? Optional.empty() : Optional.of(reducer.result(first));
    }
  }
}
