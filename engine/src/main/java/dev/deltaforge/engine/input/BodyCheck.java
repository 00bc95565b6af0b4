package dev.deltaforge.engine.input;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.store.blob.BlobFile;
import dev.deltaforge.store.blob.BlobPointer;
import dev.deltaforge.store.blob.BlobReader;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.read.Difference;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SegmentReader;
import java.io.Serializable;
import java.util.List;
import java.util.function.Predicate;

/**
 * Reads against their checksums the bodies that a set has gained in some partitions. It needs no
 * job.
 *
 * @param checked the set's segments in a state whose bodies need not be read again
 */
public record BodyCheck(
    List<Segment> checked, List<Segment> segments, List<BlobFile> blobs, int first, int last)
    implements Serializable {
  /** Returns the check of the bodies that {@code state} has in a set, and {@code checked} not. */
  public static BodyCheck beyond(State checked, State state, String set, int first, int last) {
    Predicate<Segment> overlaps = it -> it.firstPartition() <= last && first <= it.lastPartition();
    return new BodyCheck(
        checked.segments(set).stream().filter(overlaps).toList(),
        state.segments(set).stream().filter(overlaps).toList(),
        state.blobFiles(set).stream()
            .filter(it -> it.firstPartition() <= last && first <= it.lastPartition())
            .toList(),
        first,
        last);
  }

  /** Throws if a body is damaged. */
  public void run(SegmentReader reader) {
    byte[] prefix = new byte[Partitions.PREFIX];
    RowWriter record = new RowWriter();
    Difference added = new Difference(reader, checked, segments);
    BlobReader bodies = new BlobReader(reader, blobs);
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
