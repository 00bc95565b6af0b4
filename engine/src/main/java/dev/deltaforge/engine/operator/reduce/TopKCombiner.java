package dev.deltaforge.engine.operator.reduce;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.reduce.Reducer;
import dev.deltaforge.engine.operator.GroupCursor;
import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.operator.OperatorFailures;
import dev.deltaforge.engine.operator.reduce.Combiner.PartialValues;
import dev.deltaforge.engine.state.SetWriter;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.ZSetCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * An ordered reducer. A key's first values, and some to spare, are saved in a short <em>head</em>;
 * the others, if any, in order in its <em>tail</em>. Most changes read only the head.
 *
 * <p>Invariant: each value of a head is below all of its tail, and a head that has fewer values
 * than the reducer's limit has no tail.
 */
public record TopKCombiner<V, R>(Reducer.Ordered<?, V, R> reducer) implements Combiner<V, R> {
  @Override
  public Operator.Kind kind() {
    return Operator.Kind.ORDERED;
  }

  @Override
  public int mostPartials() {
    return reducer.limit();
  }

  @Override
  public void writeValue(RowWriter row, V value) {
    reducer.values().write(row, value);
  }

  @Override
  public Codec<V> values() {
    return reducer.values();
  }

  @Override
  public R result(List<V> partials) {
    return reducer.result(partials);
  }

  @Override
  public List<String> valueSets(String set) {
    return List.of(set, tailOf(set));
  }

  @Override
  public Pass<V> open(OperatorContext context, String set, GroupCursor group) {
    return new Update<>(reducer, context, set, group);
  }

  static String tailOf(String set) {
    return set + "/tail";
  }

  /** Brings a {@link TopKCombiner} up to date, in one pass over the change. */
  private static final class Update<V> implements Combiner.Pass<V> {

    private final GroupCursor group;
    private final long capacity;
    private final ZSetCursor head;
    private final ZSetCursor tail;
    private final SetWriter headChanges;
    private final SetWriter tailChanges;
    private final FirstValues<V> before;
    private final FirstValues<V> after;
    private final RowWriter lastOfHead = new RowWriter();
    private Cursor delta;
    private boolean hasDelta;
    private long inNewHead;

    Update(
        Reducer.Ordered<?, V, ?> reducer, OperatorContext context, String set, GroupCursor group) {
      this.group = group;
      capacity =
          (long) reducer.limit()
              + Math.max(reducer.limit(), context.thresholds().topK().headSpares());
      head = context.saved(set);
      tail = context.saved(TopKCombiner.tailOf(set));
      headChanges = context.changes(set);
      tailChanges = context.changes(TopKCombiner.tailOf(set));
      before = new FirstValues<>(reducer);
      after = new FirstValues<>(reducer);
    }

    @Override
    public Combiner.Change<V> apply(Cursor rows) {
      delta = rows;
      hasDelta = delta.next();
      inNewHead = 0;
      before.clear();
      after.clear();
      passHead();
      boolean tailIsUnseen = before.isFull() && (after.isFull() || refill());
      for (; hasDelta; hasDelta = delta.next()) {
        if (tailIsUnseen) {
          tailChanges.add(delta);
        } else {
          place(delta, 0, 0, delta.weight());
        }
      }
      return before.isSameAs(after) ? null : new Combiner.Change<>(before.decode(), after.decode());
    }

    private void passHead() {
      for (group.in(head); head.next(); ) {
        before.add(head, group.key().length(), head.weight());
        lastOfHead.truncate(0).writeBytes(head.row(), 0, head.length());
        place(head, head.weight(), 0, changeUpTo(head));
      }
    }

    /**
     * Fills the head from the tail, and returns whether some of that is left unread. It starts
     * where the head ended, and so never walks again over the cancelled rows of values that were
     * once among the first.
     */
    private boolean refill() {
      tail.select(lastOfHead.bytes(), group.key().length(), lastOfHead.length());
      while (inNewHead < capacity) {
        if (!tail.next()) {
          return false;
        }
        place(tail, 0, tail.weight(), changeUpTo(tail));
      }
      return true;
    }

    /** Places the changes that come before a saved row, and takes the change to that row. */
    private long changeUpTo(Cursor saved) {
      for (; hasDelta; hasDelta = delta.next()) {
        int order =
            Arrays.compareUnsigned(delta.row(), 0, delta.length(), saved.row(), 0, saved.length());
        if (order > 0) {
          break;
        } else if (order == 0) {
          long change = delta.weight();
          hasDelta = delta.next();
          return change;
        }
        place(delta, 0, 0, delta.weight());
      }
      return 0;
    }

    /** Puts all copies of a value in the head if that has room, and otherwise in the tail. */
    private void place(Cursor value, long wasInHead, long wasInTail, long change) {
      long copies = wasInHead + wasInTail + change;
      if (copies < 0) {
        throw OperatorFailures.belowZero();
      }
      long inHead = inNewHead < capacity ? copies : 0;
      inNewHead += inHead;
      after.add(value, group.key().length(), inHead);
      if (inHead != wasInHead) {
        headChanges.add(value.row(), value.length(), inHead - wasInHead);
      }
      if (copies - inHead != wasInTail) {
        tailChanges.add(value.row(), value.length(), copies - inHead - wasInTail);
      }
    }

    /**
     * The values that an ordered reducer's result depends on, decoded only if they have changed.
     */
    private static final class FirstValues<V> {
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
          PartialValues.endValue(bytes);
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
          PartialValues.skipEnd(in);
        }
        return values;
      }
    }
  }
}
