package dev.deltaforge.engine.operator.reduce;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.graph.Pair;
import dev.deltaforge.api.reduce.Reducer;
import dev.deltaforge.engine.operator.Group;
import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.operator.Sink;
import dev.deltaforge.engine.operator.Step;
import dev.deltaforge.engine.state.SetWriter;
import dev.deltaforge.store.sorted.Cursor;
import dev.deltaforge.store.sorted.SetCursor;

/**
 * An invertible reducer. A row, sent or saved, is a key, a count of rows and the sum of their
 * values; the count tells a sum of zero from an absent key. Each sender folds a key's rows into
 * one, so no key is hot here.
 */
public record Sum<K, V, R>(
    String name,
    Codec<K> keys,
    Reducer.Invertible<?, V, R> reducer,
    Sink.Factory<Pair<K, R>> output)
    implements Operator {

  @Override
  public Kind kind() {
    return Kind.INVERTIBLE;
  }

  @Override
  public void run(Cursor delta, Step step) {
    SetCursor saved = step.saved(set());
    SetWriter changes = step.changes(set());
    Results<K, R> results = new Results<>(keys, output.open(step));
    Group group = new Group(delta, keys.shape());
    Subtotal<V> total = new Subtotal<>(group, reducer);
    RowWriter oldRow = new RowWriter();
    RowWriter newRow = new RowWriter();
    RowReader in = new RowReader();
    step.forEachKey(
        group,
        () -> {
          total.reset().add(group.in(saved)).settle(oldRow);
          total.add(group).settle(newRow);
          changes.replace(oldRow, newRow);
          results.replace(group, resultOf(oldRow, group, in), resultOf(newRow, group, in));
        });
  }

  @Override
  public Cursor combine(Cursor rows) {
    Group group = new Group(rows, keys.shape());
    Subtotal<V> total = new Subtotal<>(group, reducer);
    return new Folded(group, row -> group.withKey(name, () -> total.reset().add(group).write(row)));
  }

  /**
   * Returns the result of a saved row, or null if it is empty. It comes from the sum as it is read
   * back, as the next run's will: 1.50 is saved as 1.5.
   */
  private R resultOf(RowWriter row, Group group, RowReader in) {
    if (row.length() == 0) {
      return null;
    }
    long rows = in.reset(row.bytes(), group.key().length()).readLong();
    return Results.given(reducer.result(reducer.values().read(in), rows));
  }
}
