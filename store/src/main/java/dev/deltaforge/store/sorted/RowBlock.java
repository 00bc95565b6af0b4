package dev.deltaforge.store.sorted;

import dev.deltaforge.api.codec.RowWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A decompressed block, whose rows are the first {@code size} bytes.
 *
 * @param restarts null, or an index of some of its rows, so that a lookup need not pass all those
 *     before its own. An entry's offset is where its row starts, and its separator is what the row
 *     shares with the one before and one byte more
 */
@SuppressWarnings("ArrayRecordComponent")
record RowBlock(byte[] bytes, int size, Index restarts) {
  private static final int RESTART_BYTES = 256;

  /** Returns the same rows with restart points, which files do not have. */
  RowBlock withRestarts() {
    List<Index.Entry> entries = new ArrayList<>();
    RowWriter row = new RowWriter();
    Varints in = new Varints();
    in.bytes = bytes;
    for (int due = 0; in.position < size; in.skip()) {
      int start = in.position;
      int shared = in.readInt();
      int others = in.readInt();
      row.truncate(shared).writeBytes(bytes, in.position, in.position + others);
      in.position += others;
      if (start >= due) {
        entries.add(new Index.Entry(Arrays.copyOf(row.bytes(), shared + 1), start, 0));
        due = start + Math.max(RESTART_BYTES, 4 * shared);
      }
    }
    return new RowBlock(bytes, size, Index.of(entries));
  }
}
