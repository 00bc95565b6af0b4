package dev.deltaforge.engine.operator.join;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.operator.GroupCursor;
import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.operator.OperatorFailures;
import dev.deltaforge.engine.operator.Sink;
import dev.deltaforge.engine.operator.skew.HotKeyDetector;
import dev.deltaforge.engine.operator.skew.SkewedKeys;
import dev.deltaforge.engine.shuffle.Weights;
import dev.deltaforge.engine.state.StateEdit;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Digest;
import dev.deltaforge.zset.ZSetCursor;
import java.util.List;

/**
 * A join of any {@link JoinType}, in each key's owning partition. It joins cold keys itself, and
 * has hot ones joined in {@link Buckets}.
 *
 * <p>A key turns hot when a sender says so, or after a pass over it has read too many rows. This
 * operator then retracts all the key's results and moves its rows to the buckets, which add the
 * results again. From then on it keeps only a {@link HotKeyStats}, until the key's last row is
 * gone.
 */
public record Join<T>(
    String name, JoinType<T> type, int bucketRouter, int bucketJoin, Sink.Factory<T> output)
    implements Operator {
  @Override
  public Kind kind() {
    return type.kind();
  }

  @Override
  public List<String> sets() {
    return List.of(set(), statsSet());
  }

  @Override
  public List<String> auditedSets() {
    return List.of(set());
  }

  @Override
  public void copyNotes(State from, StateEdit to) {
    SkewedKeys.copy(from, to, name);
  }

  @Override
  public List<HotKey> hotKeysIn(State state) {
    return SkewedKeys.listedIn(state, name);
  }

  @Override
  public void run(Cursor delta, OperatorContext context) {
    GroupCursor group = new GroupCursor(delta, type.key());
    Pass pass = new Pass(group, context);
    context.forEachKey(group, pass::joinKey);
    context.declarePassedOn(pass.passedOn.digest());
  }

  private String statsSet() {
    return set() + "/census"; // This name is stored.
  }

  private final class Pass {
    /** The statistics of a key that is hot, but has nothing in the buckets yet. */
    private static final HotKeyStats EMPTY_BUCKETS = new HotKeyStats(JoinTags.LEFT, 0, 0, 0, 0);

    private final GroupCursor group;
    private final OperatorContext context;
    private final Matcher matcher;
    private final Buckets buckets;
    private final ZSetCursor savedStats;
    private final long costlyRows;
    private final String rowSet = set();
    private final JoinTags.ControlRows notices = new JoinTags.ControlRows();
    private final Digest.Sum passedOn = new Digest.Sum();
    private final RowWriter controlRow = new RowWriter();

    Pass(GroupCursor group, OperatorContext context) {
      this.group = group;
      this.context = context;
      matcher = type.matcher(group, context, set(), output.open(context));
      buckets = new Buckets(context);
      savedStats = context.saved(statsSet());
      costlyRows = HotKeyDetector.fewestRows(context, 0);
    }

    void joinKey() {
      matcher.take(notices.read(group));
      HotKeyStats before =
          group.in(savedStats).next() ? HotKeyStats.read(group.readValue(savedStats)) : null;
      if (EMPTY_BUCKETS.equals(before) && !notices.any() && matcher.onlyChangesCount()) {
        // Moving the rows would read them all, so it waits for a change that can affect a result.
        joinHere();
      } else if (before != null || notices.any()) {
        replace(before, moveToBuckets(before == null ? EMPTY_BUCKETS : before));
      } else if (joinHere() >= costlyRows) {
        replace(null, EMPTY_BUCKETS);
      }
    }

    /** Joins the key in this partition, and returns how many rows it read. */
    private long joinHere() {
      matcher.emit();
      long rowsRead = 0;
      for (JoinSide<?> side : matcher.sides()) {
        side.saveTo(context.changes(rowSet));
        rowsRead += side.rowsRead();
      }
      return rowsRead;
    }

    /**
     * Moves all of the key's rows to the buckets, and sends control rows to those and to the {@link
     * BucketRouter}s. Returns null if the key has no rows left.
     */
    private HotKeyStats moveToBuckets(HotKeyStats before) {
      HotKeyStats grown =
          before.plus(growth(JoinTags.LEFT, before), growth(JoinTags.RIGHT, before));
      HotKeyStats after = type.maySplitRight() ? grown.rebalanced(before, costlyRows) : grown;
      if (after.left() < 0 || after.right() < 0) {
        throw OperatorFailures.belowZero();
      }
      matcher
          .sides()
          .forEach(side -> distribute(rowsHere(side, before), side.tag() == after.big()));
      if (before.rows() == 0) {
        matcher.sides().forEach(JoinSide::loseAll);
        joinHere();
      }
      boolean swapped = before.rows() > 0 && before.big() != after.big();
      if (swapped) {
        tellRouters(JoinTags.swapped());
      }
      if (swapped || notices.any()) {
        tellRouters(JoinTags.big(after.big()));
      }
      tellBuckets(before, -1);
      tellBuckets(after, 1);
      SkewedKeys.count(context, group, after.rows() - before.rows());
      return after.rows() == 0 ? null : after;
    }

    /** Once the buckets have rows, what is saved here has cancelled, and is not worth a look. */
    private List<Cursor> rowsHere(JoinSide<?> side, HotKeyStats before) {
      return before.rows() == 0
          ? List.of(side.changedRows(), side.savedRows())
          : List.of(side.changedRows());
    }

    private void distribute(List<Cursor> parts, boolean ofBigSide) {
      for (Cursor rows : parts) {
        while (rows.next()) {
          passedOn.add(rows.row(), rows.length(), rows.weight());
          buckets.distribute(rows, group.key().length(), ofBigSide, bucketJoin);
        }
      }
    }

    /**
     * Returns by how many rows a side grows in the buckets: those here, and those sent to the
     * bucket routers. Only the former show how many are equal, and so stand for the others.
     */
    private HotKeyStats.Growth growth(int side, HotKeyStats before) {
      long addedElsewhere = noticed(JoinTags.notice(side, true));
      long removed = noticed(JoinTags.notice(side, false));
      long added = 0;
      long repeats = 0;
      for (Cursor rows : rowsHere(matcher.sides().get(side), before)) {
        while (rows.next()) {
          if (rows.weight() > 0) {
            added = Weights.plus(added, rows.weight());
            repeats += rows.weight() - 1;
          } else {
            removed = Weights.plus(removed, -rows.weight());
          }
        }
      }
      double share = (double) repeats / Math.max(1, added);
      return new HotKeyStats.Growth(
          Weights.plus(added, addedElsewhere), removed, repeats + (long) (share * addedElsewhere));
    }

    private long noticed(int tag) {
      JoinTags.after(group.key(), tag, controlRow);
      passedOn.add(controlRow.bytes(), controlRow.length(), notices.weightOf(tag));
      return notices.weightOf(tag);
    }

    private void tellRouters(int tag) {
      buckets.sendToAll(
          JoinTags.after(group.key(), tag, controlRow), group.key().length(), 1, bucketRouter);
    }

    /** What stays the same cancels before it is sent. */
    private void tellBuckets(HotKeyStats stats, int sign) {
      JoinTags.after(group.key(), JoinTags.elsewhere(stats.big()), controlRow);
      for (int bucket = 0; bucket < buckets.count(); bucket++) {
        if (stats.elsewhere(bucket) > 0) {
          buckets.route(controlRow, group.key().length(), bucket);
          context.send(bucketJoin, controlRow, sign * stats.elsewhere(bucket));
        }
      }
    }

    private void replace(HotKeyStats before, HotKeyStats after) {
      context.changes(statsSet()).replace(rowOf(before), rowOf(after));
    }

    private RowWriter rowOf(HotKeyStats stats) {
      RowWriter row = new RowWriter();
      if (stats != null) {
        row.writeBytes(group.key().bytes(), 0, group.key().length());
        stats.write(row);
      }
      return row;
    }
  }
}
