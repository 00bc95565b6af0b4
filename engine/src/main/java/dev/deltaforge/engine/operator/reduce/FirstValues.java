package dev.deltaforge.engine.operator.reduce;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.reduce.Reducer;
import dev.deltaforge.store.sorted.Cursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The values that an ordered reducer's result depends on, decoded only if they have changed. */
final class FirstValues<V> {
  private final Reducer.Ordered<?, V, ?> reducer;
  private final int limit;
  private final RowWriter bytes = new RowWriter();
  private int count;

  FirstValues(Reducer.Ordered<?, V, ?> reducer) {
    this.reducer = reducer;
    this.limit = reducer.limit();
  }

  void clear() {
    bytes.truncate(0);
    count = 0;
  }

  boolean isFull() {
    return count == limit;
  }

  /** Appends as many copies of the value after the row's key as there is room for. */
  void add(Cursor row, int keyEnd, long copies) {
    for (long copy = 0; copy < copies && !isFull(); copy++, count++) {
      bytes.writeBytes(row.row(), keyEnd, row.length());
      Survivors.endValue(bytes);
    }
  }

  boolean isSameAs(FirstValues<V> other) {
    return count == other.count
        && Arrays.equals(
            bytes.bytes(), 0, bytes.length(), other.bytes.bytes(), 0, other.bytes.length());
  }

  List<V> decode() {
    RowReader in = new RowReader().reset(bytes.bytes(), 0);
    List<V> values = new ArrayList<>(count);
    while (values.size() < count) {
      values.add(reducer.values().read(in));
      Survivors.skipEnd(in);
    }
    return values;
  }
}
