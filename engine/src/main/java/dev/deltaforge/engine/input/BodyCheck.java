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

  /** Throws if a body is damaged that {@code state} has in a partition, and {@code checked} not. */
  public static void beyond(State checked, State state, int partition, SegmentReader reader) {
    byte[] prefix = new byte[Partitions.PREFIX];
    Partitions.set(prefix, partition);
    RowWriter record = new RowWriter();
    for (String set : state.blobs().keySet()) {
      Cursor rows =
          new Difference(reader, checked.segments(set), state.segments(set))
              .select(prefix, prefix.length);
      BlobReader bodies = new BlobReader(reader, state.blobFiles(set));
      while (rows.next()) {
        if (rows.weight() > 0 && BlobPointer.isIn(rows.row(), rows.length())) {
          bodies.read(rows.row(), rows.length(), record);
        }
      }
    }
  }
}
