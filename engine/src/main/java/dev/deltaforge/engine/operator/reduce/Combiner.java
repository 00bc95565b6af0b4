package dev.deltaforge.engine.operator.reduce;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.operator.GroupCursor;
import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.zset.Cursor;
import java.util.List;

/**
 * Saves a key's values, and reduces them to a few <em>partial values</em> that give the same
 * result: the first k, or the merge of all. These have the type of the values, so a key's values
 * can be combined in pieces, and the partial values of the pieces combined again.
 */
public interface Combiner<V, R> {
  Operator.Kind kind();

  /** Returns the most partial values that a key can have. */
  int mostPartials();

  /** Returns whether any division of a key's values into pieces gives the very same result. */
  default boolean canBeSplit() {
    return true;
  }

  /** Returns the codec of the values. */
  Codec<V> values();

  /** Appends a value to a key, as it is sent and saved. */
  void writeValue(RowWriter row, V value);

  /** Returns the result of a key that has at least one partial value. */
  R result(List<V> partials);

  /** Returns the sets, named after {@code set}, whose sum is all the values. */
  List<String> valueSets(String set);

  /** Returns all the sets that it keeps. */
  default List<String> sets(String set) {
    return valueSets(set);
  }

  /** Starts one task's pass over the keys of {@code group}. */
  Pass<V> open(OperatorContext context, String set, GroupCursor group);

  /** As {@link #open}, for pieces of keys, whose bounds depend on the order of changes. */
  default Pass<V> openForPieces(OperatorContext context, String set, GroupCursor group) {
    return open(context, set, group);
  }

  /** Applies changes key by key. */
  interface Pass<V> {
    /**
     * Saves all the rows, which are of the current key. Returns null if no partial value changed.
     */
    Change<V> apply(Cursor rows);
  }

  /** A key's partial values, before and after the run. */
  record Change<V>(List<V> before, List<V> after) {}

  /**
   * Marks the partial values that {@link PartialAggregate} sends to the owning partition with one
   * more byte, to tell them from equal values that went there directly.
   *
   * <p>A partial value stands for all the values of its partition. If a retraction that took the
   * wrong route could cancel it, those values would silently vanish from the result. With the mark,
   * such a retraction leaves a row below zero, which sorts just before the partial value and stops
   * the run that reads it.
   */
  final class PartialValues {
    private PartialValues() {}

    /** Marks the value at the end of the row as a partial value. */
    static void mark(RowWriter row) {
      row.writeBoolean(true);
    }

    /** Ends a value that may be marked, so that another can be written after it. */
    static void endValue(RowWriter values) {
      values.writeBoolean(false);
    }

    /** Moves past the mark, if there is one, and past the end of the value that was just read. */
    static void skipEnd(RowReader values) {
      if (values.readBoolean()) {
        values.readBoolean();
      }
    }
  }
}
