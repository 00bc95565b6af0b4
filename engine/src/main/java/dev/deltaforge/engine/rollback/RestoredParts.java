package dev.deltaforge.engine.rollback;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.engine.ingest.part.Parts;
import dev.deltaforge.engine.operator.Group;
import dev.deltaforge.engine.state.KeptRecords;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.sorted.Cursor;
import dev.deltaforge.store.sorted.Digest;
import dev.deltaforge.store.sorted.Layout;
import dev.deltaforge.store.sorted.Partitions;
import dev.deltaforge.store.sorted.SegmentFile;
import dev.deltaforge.store.sorted.SegmentWriter;
import java.util.ArrayList;
import java.util.List;

/** Writes the difference between two states of an input as the lines of {@link Parts}. */
final class RestoredParts {
  /** Small enough for a run to spread one lane's parts over all of its lanes. */
  private static final long PART_BYTES = 16 << 20;

  private final SegmentFile file;
  private final Shape key;
  private final List<Part> parts = new ArrayList<>();
  private final Digest.Sum read = new Digest.Sum();
  private final RowWriter line = new RowWriter();
  private SegmentWriter index;
  private SegmentWriter bodies;
  private int lines;
  private long rawBytes;

  RestoredParts(SegmentFile file, Shape key) {
    this.file = file;
    this.key = key;
  }

  /**
   * Adds a line for each key of the difference, in which the head's record has weight -1 and the
   * earlier version's +1. It is an upsert if the earlier version has a record, or else a delete.
   */
  void add(Cursor difference) {
    for (Group rows = new Group(difference, key); rows.nextKey(); ) {
      Parts.start(line, lines);
      while (rows.next()) {
        read.add(rows.row(), rows.length(), rows.weight());
        if (rows.weight() > 0) {
          KeptRecords.writeBody(rows, line);
        }
      }
      addLine(rows.key());
    }
  }

  /** Returns the digest of all the rows that were added. */
  Digest read() {
    return read.digest();
  }

  List<Part> finish() {
    if (lines > 0) {
      parts.add(new Part(index.finish().orElseThrow(), bodies.finish().orElseThrow(), rawBytes));
      lines = 0;
      rawBytes = 0;
    }
    return parts;
  }

  private void addLine(RowWriter routedKey) {
    if (lines++ == 0) {
      index = file.segment(Layout.PASSING);
      bodies = file.segment(Layout.BULKY);
    }
    bodies.add(line.bytes(), line.length(), 1);
    if (line.length() == Parts.HEADER) {
      line.writeBytes(routedKey.bytes(), Partitions.PREFIX, routedKey.length());
      index.add(line.bytes(), line.length(), 1);
    } else {
      int keyEnd = Parts.HEADER + routedKey.length() - Partitions.PREFIX;
      index.add(line.bytes(), keyEnd + Parts.FINGERPRINT, 1);
    }
    rawBytes += line.length() - Parts.HEADER;
    if (rawBytes >= PART_BYTES) {
      finish();
    }
  }
}
