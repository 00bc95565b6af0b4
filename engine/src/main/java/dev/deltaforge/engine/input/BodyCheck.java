package dev.deltaforge.engine.input;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.store.blob.BlobPointer;
import dev.deltaforge.store.blob.BlobReader;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.read.Difference;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.SegmentReader;

/** Reads the bodies of kept records against their checksums. It needs no job. */
public final class BodyCheck {
  private BodyCheck() {}

  /**
   * Throws if a body is damaged that {@code state} has in these partitions, and {@code checked}
   * not.
   */
  public static void beyond(State checked, State state, int first, int last, SegmentReader reader) {
    byte[] prefix = new byte[Partitions.PREFIX];
    RowWriter record = new RowWriter();
    for (String set : state.blobs().keySet()) {
      Difference added = new Difference(reader, checked.segments(set), state.segments(set));
      BlobReader bodies = new BlobReader(reader, state.blobFiles(set));
      for (int partition = first; partition <= last; partition++) {
        Partitions.set(prefix, partition);
        for (Cursor rows = added.select(prefix, prefix.length); rows.next(); ) {
          if (rows.weight() > 0 && BlobPointer.isIn(rows.row(), rows.length())) {
            bodies.read(rows.row(), rows.length(), record);
          }
        }
      }
    }
  }
}
