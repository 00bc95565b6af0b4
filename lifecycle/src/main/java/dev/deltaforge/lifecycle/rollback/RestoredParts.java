package dev.deltaforge.lifecycle.rollback;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.batch.PartLayout;
import dev.deltaforge.engine.input.InputDifference;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.SegmentFile;
import dev.deltaforge.zset.SegmentWriter;
import dev.deltaforge.zset.SegmentWriter.Layout;
import java.util.ArrayList;
import java.util.List;

/** Writes the difference between two states of an input as the lines of {@link PartLayout}. */
final class RestoredParts implements InputDifference.Lines {
  /** Small enough for a run to spread one shard's parts over all of its shards. */
  private static final long PART_BYTES = 16 << 20;

  private final SegmentFile file;
  private final RowWriter line = new RowWriter();
  private final List<Part> parts = new ArrayList<>();
  private SegmentWriter index;
  private SegmentWriter bodies;
  private int lines;
  private long rawBytes;

  RestoredParts(SegmentFile file) {
    this.file = file;
  }

  /** Adds an upsert of the record, or a delete of the key if the record is empty. */
  @Override
  public void add(RowWriter routedKey, RowWriter record) {
    PartLayout.start(line, lines);
    if (record.length() > 0) {
      line.writeBytes(record.bytes(), Partitions.PREFIX, record.length());
    }
    if (lines++ == 0) {
      index = file.segment(Layout.PASSING);
      bodies = file.segment(Layout.BULKY);
    }
    bodies.add(line.bytes(), line.length(), 1);
    if (line.length() == PartLayout.HEADER) {
      line.writeBytes(routedKey.bytes(), Partitions.PREFIX, routedKey.length());
      index.add(line.bytes(), line.length(), 1);
    } else {
      int keyEnd = PartLayout.HEADER + routedKey.length() - Partitions.PREFIX;
      index.add(line.bytes(), keyEnd + PartLayout.FINGERPRINT, 1);
    }
    rawBytes += line.length() - PartLayout.HEADER;
    if (rawBytes >= PART_BYTES) {
      finish();
    }
  }

  /** Ends the current part, and returns all so far. */
  List<Part> finish() {
    if (lines > 0) {
      parts.add(
          new Part(
              index.finish().orElseThrow(),
              bodies.finish().orElseThrow(),
              rawBytes,
              null,
              null,
              null));
      lines = 0;
      rawBytes = 0;
    }
    return parts;
  }
}
