package dev.deltaforge.engine.state;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.store.sorted.Cursor;
import java.nio.ByteBuffer;

/**
 * The layout of a row of {@link Sets#quarantined}: the record's row as {@link Sets#records} would
 * hold it, but always with its body inline, followed by a trailer. The trailer is a {@link
 * QuarantineNote} and then its own length in four bytes, so a record moves between the two sets
 * without its body being decoded.
 */
public final class QuarantinedRow {
  private static final Codec<QuarantineNote> NOTE = Codec.of(QuarantineNote.class);

  private QuarantinedRow() {}

  public static void appendTrailer(RowWriter row, QuarantineNote note) {
    int start = row.length();
    NOTE.write(row, note);
    row.writeFixed(row.length() + Integer.BYTES - start, Integer.BYTES);
  }

  /** Returns where the record ends and the trailer begins. */
  public static int recordEnd(Cursor row) {
    return row.length() - ByteBuffer.wrap(row.row()).getInt(row.length() - Integer.BYTES);
  }

  public static QuarantineNote noteOf(Cursor row) {
    return NOTE.read(new RowReader().reset(row.row(), recordEnd(row)));
  }
}
