package dev.deltaforge.engine.operator.reduce;

import static dev.deltaforge.engine.operator.reduce.MergeTree.DEPTH;
import static dev.deltaforge.engine.operator.reduce.MergeTree.FAN_OUT;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Scales;
import dev.deltaforge.api.reduce.Reducer;
import dev.deltaforge.engine.operator.BeforeAfterCursor;
import dev.deltaforge.engine.operator.GroupCursor;
import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.state.SetWriter;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.ZSetCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.BinaryOperator;

/**
 * A mergeable reducer. A value is saved under a path of digits taken from its hash. Each prefix of
 * a path that has more than a leaf's worth of values below it, and no other, has a saved node with
 * their count and their merge. So a small key saves only its values, and a change to a big key
 * merges again only along its path.
 *
 * <p>Saved or not, the merge below a prefix is that of its children, in the order of their digits.
 * So the order of merging follows from the values alone, and not from the changes that led to them.
 */
public record MergeTree<V, R>(Reducer.Mergeable<?, V, R> reducer, RowWriter.RecordListener check)
    implements Combiner<V, R> {
  static final int FAN_OUT = 8;
  static final int DEPTH = 7;

  private static final Hasher64 HASH = Hashing.komihash5_0(2);

  @Override
  public Operator.Kind kind() {
    return Operator.Kind.MERGEABLE;
  }

  @Override
  public int mostPartials() {
    return 1;
  }

  /** Which values are merged first may decide the scales of decimals. */
  @Override
  public boolean canBeSplit() {
    return !Scales.areKeptBy(reducer.values());
  }

  @Override
  public void writeValue(RowWriter row, V value) {
    int path = row.length();
    row.writeFixed(0, DEPTH);
    reducer.values().write(row.telling(check), value);
    long hash = HASH.hashBytesToLong(row.bytes(), path + DEPTH, row.length() - path - DEPTH);
    for (int level = 0; level < DEPTH; level++) {
      row.bytes()[path + level] = (byte) (hash >>> 8 * level & FAN_OUT - 1);
    }
  }

  @Override
  public Codec<V> values() {
    return reducer.values();
  }

  @Override
  public R result(List<V> partials) {
    return reducer.result(partials.get(0));
  }

  @Override
  public List<String> valueSets(String set) {
    return List.of(set);
  }

  @Override
  public List<String> sets(String set) {
    return List.of(set, nodesOf(set));
  }

  @Override
  public Pass<V> open(OperatorContext context, String set, GroupCursor group) {
    return new Update<>(reducer, check, context, set, group, null);
  }

  @Override
  public Pass<V> openForPieces(OperatorContext context, String set, GroupCursor group) {
    return new Update<>(reducer, check, context, set, group, new MergeLaws<>(reducer));
  }

  static String nodesOf(String set) {
    return set + "/tree";
  }

  /** Brings a {@link MergeTree} up to date, in one pass over the change. */
  private static final class Update<V> implements Combiner.Pass<V> {
    /**
     * Ends a node's path. It is above any digit, so nodes sort as they are finished: children
     * first.
     */
    private static final int NODE = 0xFF;

    private final Reducer.Mergeable<?, V, ?> reducer;
    private final BinaryOperator<V> merge;

    /** Null where the order of merging follows from the values alone. */
    private final MergeLaws<V> laws;

    private final GroupCursor group;
    private final int leafValues;
    private final ZSetCursor values;
    private final ZSetCursor nodes;
    private final SetWriter nodeChanges;
    private final Saving saving;
    private final LookaheadCursor delta = new LookaheadCursor();
    private final RowWriter path = new RowWriter();
    private final RowWriter oldNode = new RowWriter();
    private final RowWriter newNode;
    private final RowReader in = new RowReader();
    private final Summary<V> none = new Summary<>(0, null);
    private final byte[] lastPath = new byte[DEPTH];

    /** For each prefix of the last value's path, by its length, the children that are finished. */
    private final List<Summary<V>> unfinished =
        new ArrayList<>(Collections.nCopies(DEPTH + 1, none));

    /** How many different values lie below a path, and their merge, which is null if none do. */
    private record Summary<V>(long count, V merged, MergeLaws.Operands madeOf) {
      Summary(long count, V merged) {
        this(count, merged, null);
      }
    }

    Update(
        Reducer.Mergeable<?, V, ?> reducer,
        RowWriter.RecordListener check,
        OperatorContext context,
        String set,
        GroupCursor group,
        MergeLaws<V> laws) {
      this.laws = laws;
      this.reducer = reducer;
      newNode = new RowWriter().telling(check);
      this.group = group;
      merge = WeightMultiplier.onCopies(reducer.values(), reducer::merge);
      leafValues = context.thresholds().layout().treeLeafValues();
      values = context.saved(set);
      nodes = context.saved(MergeTree.nodesOf(set));
      nodeChanges = context.changes(MergeTree.nodesOf(set));
      saving = new Saving(context.changes(set));
    }

    @Override
    public Combiner.Change<V> apply(Cursor rows) {
      delta.start(saving.of(rows));
      path.truncate(0).writeBytes(group.key().bytes(), 0, group.key().length());
      Summary<V> before = saved();
      return new Combiner.Change<>(partials(before), partials(updated(before)));
    }

    /** Returns the merge as it is read back, so that it is the same whether or not it was saved. */
    private List<V> partials(Summary<V> summary) {
      if (summary.count() == 0) {
        return List.of();
      }
      reducer.values().write(newNode.truncate(0), summary.merged());
      return List.of(reducer.values().read(in.reset(newNode.bytes(), 0)));
    }

    /** Returns what lay below the path before the run. */
    private Summary<V> saved() {
      int end = path.length();
      path.writeByte(NODE);
      boolean isNode = nodes.select(path.bytes(), path.length()).next();
      path.truncate(end);
      if (isNode) {
        return new Summary<>(in.reset(nodes.row(), end + 1).readLong(), reducer.values().read(in));
      }
      for (values.select(path.bytes(), end); values.next(); ) {
        addToLeaf(values, values.weight());
      }
      return endLeaf();
    }

    /** Takes the changes below the path, and returns what lies there after them. */
    private Summary<V> updated(Summary<V> before) {
      int end = path.length();
      int changes = delta.countBelow(path, leafValues + 1);
      if (changes == 0) {
        return before;
      }
      if (before.count() + changes <= leafValues || end == group.key().length() + DEPTH) {
        BeforeAfterCursor both =
            new BeforeAfterCursor(values.select(path.bytes(), end), delta.below(path));
        while (both.next()) {
          addToLeaf(both.row(), both.after());
        }
        return endLeaf();
      }
      Summary<V> after = none;
      for (int digit = 0; digit < FAN_OUT; digit++) {
        path.writeByte(digit);
        after = plus(after, updated(saved()));
        path.truncate(end);
      }
      nodeChanges.replace(node(before, oldNode), node(after, newNode));
      return after;
    }

    /** Takes the next value of a prefix that has no saved node. */
    private void addToLeaf(Cursor row, long copies) {
      if (copies <= 0) {
        return;
      }
      int start = group.key().length();
      int shared = Arrays.mismatch(lastPath, 0, DEPTH, row.row(), start, start + DEPTH);
      closeBelow(shared < 0 ? DEPTH : shared);
      System.arraycopy(row.row(), start, lastPath, 0, DEPTH);
      V value = reducer.values().read(in.reset(row.row(), start + DEPTH));
      Summary<V> all = new Summary<>(1, WeightMultiplier.times(copies, value, merge));
      unfinished.set(DEPTH, plus(unfinished.get(DEPTH), all));
    }

    private Summary<V> endLeaf() {
      closeBelow(0);
      return unfinished.set(0, none);
    }

    private void closeBelow(int depth) {
      for (int level = DEPTH; level > depth; level--) {
        unfinished.set(level - 1, plus(unfinished.get(level - 1), unfinished.set(level, none)));
      }
    }

    private Summary<V> plus(Summary<V> a, Summary<V> b) {
      if (a.count() == 0 || b.count() == 0) {
        return a.count() == 0 ? b : a;
      }
      MergeLaws.Operands operands =
          laws == null ? null : laws.check(a.merged(), a.madeOf(), b.merged());
      return new Summary<>(
          a.count() + b.count(),
          ResultEmitter.given(merge.apply(a.merged(), b.merged())),
          operands);
    }

    private RowWriter node(Summary<V> summary, RowWriter row) {
      row.truncate(0);
      if (summary.count() > leafValues) {
        row.writeBytes(path.bytes(), 0, path.length());
        row.writeByte(NODE);
        row.writeLong(summary.count());
        reducer.values().write(row, summary.merged());
      }
      return row;
    }

    /** Another cursor's rows, each saved as it passes. */
    private static final class Saving extends Cursor {
      private final SetWriter writer;
      private Cursor rows;

      Saving(SetWriter writer) {
        this.writer = writer;
      }

      Saving of(Cursor source) {
        rows = source;
        return this;
      }

      @Override
      public boolean next() {
        if (!rows.next()) {
          return false;
        }
        standOn(rows);
        writer.add(rows);
        return true;
      }
    }
  }
}
