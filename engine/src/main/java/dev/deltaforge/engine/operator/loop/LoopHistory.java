package dev.deltaforge.engine.operator.loop;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.operator.GroupCursor;
import dev.deltaforge.zset.Cursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One key's saved differences, each as its round, its length and its entry. A short history is
 * looked up once in a run, and then travels in the key's {@link LoopRow#DUE} row.
 */
final class LoopHistory {
  static final int NEVER = Integer.MAX_VALUE;

  private final int mostBytes;
  private final RowWriter rows = new RowWriter();
  private final RowReader in = new RowReader();
  private boolean isWhole;

  /** After {@link #split}: the next round that has a difference, and where that starts. */
  int nextRound;

  private int laterAt;

  LoopHistory(int mostBytes) {
    this.mostBytes = mostBytes;
  }

  /** Of a long history it reads only as far as the next round that has a difference. */
  void lookUp(Cursor saved, GroupCursor group, int round) {
    rows.truncate(0);
    isWhole = true;
    while (isWhole && saved.next()) {
      long number = in.reset(saved.row(), LoopRow.fieldsAt(group)).readLong();
      append(rows, number, saved.row(), in.position(), saved.length());
      isWhole = number <= round || rows.length() <= mostBytes;
    }
  }

  /** Takes what {@link #appendTo} wrote. */
  void take(byte[] row, int from, int to) {
    rows.truncate(0).writeBytes(row, from, to);
    isWhole = true;
  }

  /** Adds up the differences before a round, and returns that round's own. */
  List<byte[]> split(int round, Inbox<?> before) {
    List<byte[]> own = new ArrayList<>();
    nextRound = NEVER;
    for (laterAt = 0; laterAt < rows.length(); ) {
      int number = (int) in.reset(rows.bytes(), laterAt).readLong();
      if (number > round) {
        nextRound = number;
        break;
      }
      int length = (int) in.readLong();
      laterAt = in.position() + length;
      if (number < round) {
        before.add(rows.bytes(), in.position(), laterAt, 1);
      } else {
        own.add(Arrays.copyOfRange(rows.bytes(), in.position(), laterAt));
      }
    }
    return own;
  }

  boolean canTravel() {
    return isWhole && rows.length() <= mostBytes;
  }

  /** Appends the history, with the rounds that were {@link #split} off as their sum. */
  void appendTo(RowWriter out, Inbox<?> sum) {
    sum.entries().forEach(entry -> append(out, 0, entry, 0, entry.length));
    out.writeBytes(rows.bytes(), laterAt, rows.length());
  }

  private static void append(RowWriter out, long round, byte[] entry, int from, int to) {
    out.writeLong(round);
    out.writeLong(to - from);
    out.writeBytes(entry, from, to);
  }
}
