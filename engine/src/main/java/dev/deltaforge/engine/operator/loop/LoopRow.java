package dev.deltaforge.engine.operator.loop;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.operator.GroupCursor;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.ZSetCursor;

/** The byte after the key in each of a loop's rows. A key's rows come in this order. */
public enum LoopRow {
  /** An entry of an {@link Inbox}, by which this run changes a round's difference. */
  MESSAGE,
  /** The next round in which the key needs attention, even if it gets no message. */
  DUE,
  /** The value that the key had before the loop. Saved. */
  BASE,
  /** An entry by which this run has changed the inbox in the rounds so far. */
  CHANGED,
  /** A round, and an entry by which its inbox differs from that of the round before. Saved. */
  DIFFERENCE,
  /** An edge that starts at the key. Saved. */
  EDGE,
  /** Changed edges on their way from round to round: a number, then weights, lengths and edges. */
  EDGES;

  /** Appends this kind to a key. */
  public void write(RowWriter key) {
    key.writeByte(ordinal());
  }

  /** Starts a row of this kind under the group's key. */
  RowWriter begin(GroupCursor group, RowWriter row) {
    row.truncate(0).writeBytes(group.key().bytes(), 0, group.key().length());
    write(row);
    return row;
  }

  boolean isKindOf(GroupCursor group, Cursor row) {
    return row.row()[group.key().length()] == ordinal();
  }

  /** Moves {@code saved} before its rows of this kind under the group's key. */
  ZSetCursor in(ZSetCursor saved, GroupCursor group, RowWriter scratch) {
    begin(group, scratch);
    return saved.select(scratch.bytes(), scratch.length());
  }

  /** Returns where the fields of a row of the group start. */
  static int fieldsAt(GroupCursor group) {
    return group.key().length() + 1;
  }
}
