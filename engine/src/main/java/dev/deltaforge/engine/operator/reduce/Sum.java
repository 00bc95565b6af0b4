package dev.deltaforge.engine.operator.reduce;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.graph.Pair;
import dev.deltaforge.api.reduce.BuiltInReducers;
import dev.deltaforge.api.reduce.Reducer;
import dev.deltaforge.engine.operator.GroupCursor;
import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.operator.OperatorFailures;
import dev.deltaforge.engine.operator.PrefetchingCursor.Lookups;
import dev.deltaforge.engine.operator.Sink;
import dev.deltaforge.engine.shuffle.Channel;
import dev.deltaforge.engine.shuffle.Weights;
import dev.deltaforge.engine.state.SetWriter;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.ZSetCursor;
import java.util.Arrays;
import java.util.Optional;

/**
 * An invertible reducer. A row, sent or saved, is a key, a count of rows and the sum of their
 * values; the count tells a sum of zero from an absent key. Each sender folds a key's rows into
 * one, so no key is hot here.
 */
public record Sum<K, V, R>(
    String name,
    Codec<K> keys,
    Reducer.Invertible<?, V, R> reducer,
    RowWriter.RecordListener check,
    Sink.Factory<Pair<K, R>> output)
    implements Operator {

  /** Appends to a key what one row with this value adds. */
  public void writeValue(RowWriter row, V value) {
    row.writeLong(1);
    reducer.values().write(row, value);
  }

  @Override
  public Kind kind() {
    return Kind.INVERTIBLE;
  }

  @Override
  public Optional<Lookups> lookups() {
    return Optional.of(Lookups.ofKeys(keys.shape(), sets()));
  }

  @Override
  public boolean canReplay() {
    return true;
  }

  @Override
  public void run(Cursor delta, OperatorContext context) {
    ZSetCursor saved = context.saved(set());
    SetWriter changes = context.changes(set());
    ResultEmitter<K, R> results = new ResultEmitter<>(keys, output.open(context).lanes());
    GroupCursor group = new GroupCursor(delta, keys.shape());
    Total total = new Total(group);
    RowWriter oldRow = new RowWriter();
    RowWriter newRow = new RowWriter();
    context.forEachKey(
        group,
        () -> {
          total.reset().add(group.in(saved)).settle(oldRow);
          total.add(group).settle(newRow);
          changes.replace(oldRow, newRow);
          results.replace(group, () -> total.resultOf(oldRow), () -> total.resultOf(newRow));
        });
  }

  @Override
  public Optional<Channel.HashAggregate> newHashAggregate(int mostKeys) {
    return BuiltInReducers.fixedPointOf(reducer)
        .map(it -> new SumTable(keys.shape(), it, mostKeys));
  }

  @Override
  public Cursor combine(Cursor rows) {
    GroupCursor group = new GroupCursor(rows, keys.shape());
    Total total = new Total(group);
    return group.foldEachKey(row -> group.withKey(name, () -> total.fold(row)));
  }

  /** The running total of the group's current key. */
  private final class Total {
    private final GroupCursor group;
    private final RowReader in = new RowReader();
    private final RowWriter encodedZero = new RowWriter();
    private final CheckedSum<V, R> checked = new CheckedSum<>(reducer);
    private final boolean hasArrays;
    private V zero;
    private long rows;
    private V sum;

    Total(GroupCursor group) {
      this.group = group;
      hasArrays = reducer.values().shape().holds(Shape.Scalar.BYTES);
    }

    /**
     * Starts from zero as it is read back, which has unmodifiable collections. An {@code add} that
     * changed it would carry one key's sum into the next.
     */
    Total reset() {
      if (zero == null) {
        reducer.values().write(encodedZero, reducer.zero());
        zero = reducer.values().read(in.reset(encodedZero.bytes(), 0));
      }
      rows = 0;
      sum = zero;
      return this;
    }

    Total add(Cursor more) {
      while (more.next()) {
        add(more.row(), more.weight());
      }
      if (hasArrays) {
        checkZero();
      }
      return this;
    }

    private void add(byte[] row, long weight) {
      long count = in.reset(row, group.key().length()).readLong();
      rows = Weights.plus(rows, Weights.times(weight, count));
      sum = checked.add(sum, reducer.values().read(in), weight);
    }

    /** Writes one row for all of the key's. A key that has only one needs no arithmetic. */
    void fold(RowWriter row) {
      group.next();
      long weight = group.weight();
      row.truncate(0).writeBytes(group.row(), 0, group.length());
      boolean hasSecond = group.next();
      if (hasSecond || weight != 1) {
        reset().add(row.bytes(), weight);
        if (hasSecond) {
          add(group.row(), group.weight());
        }
        add(group).write(row);
      }
    }

    /** No array is unmodifiable, so a change to one can only be noticed afterwards. */
    private void checkZero() {
      RowWriter now = new RowWriter();
      reducer.values().write(now, zero);
      if (!Arrays.equals(now.toArray(), encodedZero.toArray())) {
        throw new IllegalStateException("The reducer changed an array of its zero. Clone it first");
      }
    }

    /** Writes the row to save, or none. */
    void settle(RowWriter row) {
      row.truncate(0);
      if (rows < 0) {
        throw OperatorFailures.belowZero();
      } else if (rows > 0) {
        write(row);
      }
    }

    /** Returns null for no row. It reads the sum back, as the next run will. */
    R resultOf(RowWriter row) {
      if (row.length() == 0) {
        return null;
      }
      long count = in.reset(row.bytes(), group.key().length()).readLong();
      return ResultEmitter.given(reducer.result(reducer.values().read(in), count));
    }

    void write(RowWriter row) {
      row.truncate(0).writeBytes(group.key().bytes(), 0, group.key().length());
      row.writeLong(rows);
      reducer.values().write(row.telling(check), sum);
    }
  }
}
