package dev.deltaforge.engine.rollback;

import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.graph.InputLayout;
import dev.deltaforge.store.blob.BlobFile;
import dev.deltaforge.store.blob.BlobUsage;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.sorted.Segment;
import dev.deltaforge.store.sorted.SignedSegments;
import java.io.Serializable;
import java.util.List;
import java.util.stream.Stream;

/**
 * The segments of one kept set that two versions do not share.
 *
 * @param input the declared input whose records the set holds. It is null, as is {@code key}, for a
 *     set that no step maps, such as the records of an input that the job has dropped.
 * @param from those that only the head names
 * @param to those that only the earlier version names
 * @param blobs the earlier version's blob files
 */
record SetDifference(
    String set, String input, Shape key, List<Segment> from, List<Segment> to, List<BlobFile> blobs)
    implements Serializable {
  static SetDifference of(String set, InputLayout input, State from, State to) {
    return new SetDifference(
        set,
        input == null ? null : input.name(),
        input == null ? null : input.keyShape(),
        SignedSegments.without(from.segments(set), to.segments(set)),
        SignedSegments.without(to.segments(set), from.segments(set)),
        to.blobFiles(set));
  }

  /** Returns the share of the partitions from {@code first} to {@code last}. */
  SetDifference within(int first, int last) {
    return new SetDifference(
        set,
        input,
        key,
        from.stream().filter(segment -> segment.overlaps(first, last)).toList(),
        to.stream().filter(segment -> segment.overlaps(first, last)).toList(),
        blobs.stream().filter(file -> file.overlaps(first, last)).toList());
  }

  long bytes() {
    return Segment.bytesOf(from) + Segment.bytesOf(to);
  }

  /** Estimates the stored size of the bodies to bring back: an average one for every other row. */
  long bodyBytes() {
    BlobUsage live = BlobFile.usageOf(blobs);
    long rows = Stream.concat(from.stream(), to.stream()).mapToLong(Segment::entries).sum();
    return Math.min(rows / 2, live.bodies()) * (live.bytes() / Math.max(1, live.bodies()));
  }
}
