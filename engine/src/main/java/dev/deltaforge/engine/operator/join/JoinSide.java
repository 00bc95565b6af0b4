package dev.deltaforge.engine.operator.join;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.graph.RowCopier;
import dev.deltaforge.engine.operator.BeforeAfterCursor;
import dev.deltaforge.engine.operator.GroupCursor;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.operator.OperatorFailures;
import dev.deltaforge.engine.state.SetWriter;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.NegatedCursor;
import dev.deltaforge.zset.ZSetCursor;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;

/** One side of a join, at the current key: its saved rows and the change to them. */
final class JoinSide<V> {
  private final int tag;
  private final Codec<V> codec;
  private final GroupCursor group;
  private final ZSetCursor saved;
  private final RowWriter prefix = new RowWriter();
  private final RowReader in = new RowReader();
  private final MatchingRows rowsBefore;
  private final MatchingRows rowsAfter;
  private final MatchingRows rowsKept;
  private final ChangedRows change;
  private boolean groupHasRow;
  private long rowsRead;
  private Presence elsewhere = new Presence(false, false);

  /**
   * A row, with its weight before and after the run. It is valid until the next row is read.
   *
   * @param values gives an object that shares nothing mutable with those of earlier calls
   */
  record Row<V>(Supplier<V> values, long before, long after) {}

  /** Whether the side has any row, before and after the run. */
  record Presence(boolean before, boolean after) {}

  JoinSide(int tag, Codec<V> codec, GroupCursor group, OperatorContext context, String set) {
    this.tag = tag;
    this.codec = codec;
    this.group = group;
    this.saved = context.saved(set);
    change = new ChangedRows(context);
    rowsBefore = new MatchingRows(this::all, BeforeAfterCursor::before, context::spool);
    rowsAfter = new MatchingRows(this::all, BeforeAfterCursor::after, context::spool);
    rowsKept =
        new MatchingRows(this::all, row -> Math.min(row.before(), row.after()), context::spool);
  }

  /**
   * Takes this side's rows from the group. The argument and the result say whether the group stands
   * on a row, before and after.
   */
  boolean take(boolean onRow) {
    JoinTags.after(group.key(), tag, prefix);
    groupHasRow = onRow;
    change.fill(new OwnRows());
    rowsRead = 0;
    rowsBefore.reset();
    rowsAfter.reset();
    rowsKept.reset();
    return groupHasRow;
  }

  int tag() {
    return tag;
  }

  /** In a bucket: counts as present, too, the rows that it is told this side has in others. */
  void countRowsElsewhere(JoinTags.ControlRows change) {
    RowWriter controlRow = JoinTags.after(group.key(), JoinTags.elsewhere(tag), new RowWriter());
    long before = saved.weightOf(controlRow.bytes(), controlRow.length());
    elsewhere = new Presence(before > 0, before + change.weightOf(JoinTags.elsewhere(tag)) > 0);
  }

  Cursor changedRows() {
    return change.cursor();
  }

  Cursor savedRows() {
    return saved.select(prefix.bytes(), prefix.length());
  }

  /** Makes the change the loss of all saved rows. */
  void loseAll() {
    change.fill(new NegatedCursor(savedRows()));
  }

  void saveTo(SetWriter writer) {
    for (Cursor rows = change.cursor(); rows.next(); ) {
      writer.add(rows);
    }
  }

  /** Returns its rows as they were before the run. */
  MatchingRows before() {
    return rowsBefore;
  }

  /** Returns its rows as they are after the run. */
  MatchingRows after() {
    return rowsAfter;
  }

  /** Returns the rows that it has both before and after the run. */
  MatchingRows kept() {
    return rowsKept;
  }

  /** Gives each of some of its rows, with its weight, to {@code action}. */
  void forEach(MatchingRows some, ObjLongConsumer<V> action) {
    for (Cursor rows = some.cursor(); rows.next(); rowsRead++) {
      action.accept(decode(rows), rows.weight());
    }
  }

  void forEach(Consumer<Row<V>> action) {
    for (BeforeAfterCursor rows = all(); rows.next(); rowsRead++) {
      action.accept(new Row<>(valuesOf(rows.row()), rows.before(), rows.after()));
    }
  }

  /**
   * Gives each changed row with its change. Only a retraction can take a row below zero, so no
   * other is looked up.
   */
  void forEachChanged(ObjLongConsumer<Supplier<V>> action) {
    for (Cursor rows = change.cursor(); rows.next(); ) {
      if (rows.weight() < 0 && saved.weightOf(rows.row(), rows.length()) + rows.weight() < 0) {
        throw OperatorFailures.belowZero();
      }
      action.accept(valuesOf(rows), rows.weight());
    }
  }

  Presence presence() {
    boolean before = elsewhere.before();
    boolean after = elsewhere.after();
    for (BeforeAfterCursor rows = all(); !(before && after) && rows.next(); ) {
      before |= rows.before() > 0;
      after |= rows.after() > 0;
    }
    return new Presence(before, after);
  }

  long rowsRead() {
    return rowsRead;
  }

  private BeforeAfterCursor all() {
    return new BeforeAfterCursor(savedRows(), change.cursor());
  }

  /** A row without a partner is never decoded, and an immutable one only once. */
  private Supplier<V> valuesOf(Cursor row) {
    return new Supplier<>() {
      private V immutable;

      @Override
      public V get() {
        if (immutable != null) {
          return immutable;
        }
        V value = decode(row);
        immutable = RowCopier.isImmutable(value) ? value : null;
        return value;
      }
    };
  }

  private V decode(Cursor row) {
    return codec.read(in.reset(row.row(), prefix.length()));
  }

  /** The group's rows for as long as they carry this side's tag. */
  private final class OwnRows extends Cursor {
    private boolean started;

    @Override
    public boolean next() {
      groupHasRow = started ? group.next() : groupHasRow;
      started = true;
      if (!groupHasRow || group.readValue(group).readLong() != tag) {
        return false;
      }
      standOn(group);
      return true;
    }
  }
}
