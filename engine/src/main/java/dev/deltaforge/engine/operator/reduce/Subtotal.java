package dev.deltaforge.engine.operator.reduce;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.reduce.Reducer;
import dev.deltaforge.engine.exchange.Weights;
import dev.deltaforge.engine.operator.Failures;
import dev.deltaforge.engine.operator.Group;
import dev.deltaforge.store.sorted.Cursor;

/** The running count and sum of a group's current key. */
public final class Subtotal<V> {
  private final Group group;
  private final Reducer.Invertible<?, V, ?> reducer;
  private final RowReader in = new RowReader();
  private long count;
  private V sum;

  /** A row of {@link Totals}, sent or saved: a key, a count of rows, and the sums. */
  public record Format(Shape key, LongSums<?> sums) {
    /** Folds each key's rows into one. Those without sums are equal, and so are one already. */
    Cursor combine(Cursor rows) {
      if (sums.terms().isEmpty()) {
        return rows;
      }
      Group group = new Group(rows, key);
      Subtotal<?> subtotal = new Subtotal<>(group, sums);
      return new Folded(group, row -> subtotal.reset().add(group).write(row));
    }
  }

  Subtotal(Group group, Reducer.Invertible<?, V, ?> reducer) {
    this.group = group;
    this.reducer = reducer;
  }

  /** Appends to a key what one row adds. */
  public static <S, V> void writeOne(RowWriter out, Reducer.Invertible<S, V, ?> reducer, S row) {
    out.writeLong(1);
    reducer.values().write(out, reducer.valueOf(row));
  }

  Subtotal<V> reset() {
    count = 0;
    sum = reducer.zero();
    return this;
  }

  Subtotal<V> add(Cursor rows) {
    while (rows.next()) {
      in.reset(rows.row(), group.key().length());
      count = Weights.plus(count, Weights.times(rows.weight(), in.readLong()));
      V value = reducer.values().read(in);
      V signed = rows.weight() < 0 ? reducer.negate(value) : value;
      sum = reducer.add(sum, Repeat.times(Math.abs(rows.weight()), signed, reducer::add));
    }
    return this;
  }

  /** Writes the row to save, or none if the key has no rows. */
  void settle(RowWriter row) {
    if (count < 0) {
      throw Failures.belowZero();
    } else if (count == 0) {
      row.truncate(0);
    } else {
      write(row);
    }
  }

  void write(RowWriter row) {
    row.truncate(0).writeBytes(group.key().bytes(), 0, group.key().length());
    row.writeLong(count);
    reducer.values().write(row, sum);
  }
}
