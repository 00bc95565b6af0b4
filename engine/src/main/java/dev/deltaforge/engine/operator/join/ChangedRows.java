package dev.deltaforge.engine.operator.join;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.shuffle.SpooledRows;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Varints;

/**
 * A copy of the change to one side of a join, for one key after another. Most keys have few rows,
 * which go into a buffer that all keys share. Only the rows beyond that buffer are spooled.
 */
final class ChangedRows {
  private final OperatorContext context;
  private final int bufferBytes;
  private final RowWriter first = new RowWriter();

  /** Null if all rows fit the buffer. */
  private SpooledRows rest;

  ChangedRows(OperatorContext context) {
    this.context = context;
    bufferBytes = context.thresholds().spills().blockBytes() / 64;
  }

  /** Replaces its rows, after which no earlier cursor may be used. */
  void fill(Cursor rows) {
    first.truncate(0);
    rest = null;
    while (first.length() < bufferBytes) {
      if (!rows.next()) {
        return;
      }
      int shared = first.length() == 0 ? 0 : rows.shared();
      Varints.writeRow(first, rows.row(), 0, rows.length(), shared, rows.weight());
    }
    rest = context.spool(rows);
  }

  Cursor cursor() {
    return new Pass();
  }

  private final class Pass extends Cursor {
    private final Varints in = new Varints();
    private final Cursor spooled = rest == null ? null : rest.cursor();

    @Override
    public boolean next() {
      if (in.position < first.length()) {
        in.bytes = first.bytes();
        shared = in.readInt();
        int size = in.readInt();
        extend(shared, in.bytes, in.position, size);
        in.position += size;
        weight = in.readSigned();
        return true;
      } else if (spooled == null || !spooled.next()) {
        return false;
      }
      shared = common(row, 0, length, spooled.row(), 0, spooled.length());
      extend(shared, spooled.row(), shared, spooled.length() - shared);
      weight = spooled.weight();
      return true;
    }
  }
}
