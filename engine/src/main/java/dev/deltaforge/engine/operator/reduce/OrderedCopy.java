package dev.deltaforge.engine.operator.reduce;

import dev.deltaforge.api.Reducer;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.operator.BeforeAfter;
import dev.deltaforge.engine.operator.Group;
import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.operator.Step;
import dev.deltaforge.store.sorted.Cursor;
import dev.deltaforge.store.sorted.SetCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** An ordered reducer: all values are saved in order, and a change reads the first live ones. */
public record OrderedCopy<V, R>(Reducer.Ordered<?, V, R> reducer) implements Contraction<V, R> {
  @Override
  public Operator.Kind kind() {
    return Operator.Kind.ORDERED;
  }

  @Override
  public int mostSurvivors() {
    return reducer.limit();
  }

  @Override
  public void writeValue(RowWriter row, V value) {
    reducer.values().write(row, value);
  }

  @Override
  public R result(List<V> survivors) {
    return reducer.result(survivors);
  }

  @Override
  public List<String> valueSets(String set) {
    return List.of(set);
  }

  @Override
  public Pass<V> open(Step step, String set, Group group) {
    SetCursor saved = step.saved(set);
    Saving saving = new Saving(step.changes(set));
    Head before = new Head();
    Head after = new Head();
    return rows -> {
      before.clear();
      after.clear();
      BeforeAfter values = new BeforeAfter(group.in(saved), saving.of(rows));
      while (!(before.isFull() && after.isFull()) && values.next()) {
        before.add(values.row(), group.key().length(), values.before());
        after.add(values.row(), group.key().length(), values.after());
      }
      saving.drain();
      return before.isSameAs(after) ? null : new Change<>(before.decode(), after.decode());
    };
  }

  /** Up to the limit of encoded values, one after another. */
  private final class Head {
    private final RowWriter bytes = new RowWriter();
    private int count;

    void clear() {
      bytes.truncate(0);
      count = 0;
    }

    boolean isFull() {
      return count == reducer.limit();
    }

    void add(Cursor row, int keyEnd, long copies) {
      for (long copy = 0; copy < copies && !isFull(); copy++, count++) {
        bytes.writeBytes(row.row(), keyEnd, row.length());
      }
    }

    boolean isSameAs(Head other) {
      return count == other.count
          && Arrays.equals(
              bytes.bytes(), 0, bytes.length(), other.bytes.bytes(), 0, other.bytes.length());
    }

    List<V> decode() {
      RowReader in = new RowReader().reset(bytes.bytes(), 0);
      List<V> values = new ArrayList<>(count);
      while (values.size() < count) {
        values.add(reducer.values().read(in));
      }
      return values;
    }
  }
}
