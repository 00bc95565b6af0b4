package dev.deltaforge.engine.ingest;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.store.error.DamagedFileException;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.sorted.Partitions;
import dev.deltaforge.store.sorted.SegmentCursor;
import dev.deltaforge.store.sorted.SegmentReader;

/**
 * The layout of a {@link Part}. Each row has weight 1, and starts with a header: partition 0, then
 * the line's number within the part, from 0, in four bytes, high first.
 *
 * <pre>
 *           upsert                                   delete
 * index     header, key, fingerprint                 header, key
 * bodies    header, key, fingerprint, other fields   header
 * </pre>
 */
public final class Parts {
  /** How many bytes a fingerprint has. */
  public static final int FINGERPRINT = 16;

  /** How many bytes of a row come before its key. */
  public static final int HEADER = Partitions.PREFIX + Integer.BYTES;

  private Parts() {}

  /** Returns a reader of a part's bodies. */
  public static Bodies bodies(SegmentReader reader, Part part) {
    return new Bodies(reader.cursor(part.bodies()), part);
  }

  /** Replaces what {@code row} holds with the header of a line. */
  static void start(RowWriter row, int line) {
    row.truncate(0).writeFixed(line, HEADER);
  }

  /** Reads the bodies of chosen lines, and unpacks no block that holds none of them. */
  public static final class Bodies {
    private final SegmentCursor cursor;
    private final Part part;
    private final RowWriter header = new RowWriter();

    private Bodies(SegmentCursor cursor, Part part) {
      this.cursor = cursor;
      this.part = part;
    }

    /** Appends a line's row without its header. Lines must be asked for in ascending order. */
    public void read(int line, RowWriter out) {
      start(header, line);
      if (cursor.seek(header.bytes(), HEADER) < HEADER) {
        throw new DamagedFileException(part.bodies().file(), "a part lacks its line " + line);
      }
      out.writeBytes(cursor.row(), HEADER, cursor.length());
    }
  }
}
