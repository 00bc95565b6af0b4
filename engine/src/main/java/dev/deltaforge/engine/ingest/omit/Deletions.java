package dev.deltaforge.engine.ingest.omit;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.ingest.part.Parts;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.sorted.Layout;
import dev.deltaforge.store.sorted.Partitions;
import dev.deltaforge.store.sorted.SegmentFile;
import dev.deltaforge.store.sorted.SegmentWriter;
import java.util.ArrayList;
import java.util.List;

/** Writes deletes as the lines of {@link Parts}. */
final class Deletions {
  private static final int LINES_PER_PART = 100_000;

  private final SegmentFile file;
  private final List<Part> parts = new ArrayList<>();
  private final RowWriter line = new RowWriter();
  private SegmentWriter index;
  private SegmentWriter bodies;
  private int lines;
  private long rawBytes;

  Deletions(SegmentFile file) {
    this.file = file;
  }

  void add(RowWriter routedKey) {
    if (lines == 0) {
      index = file.segment(Layout.PASSING);
      bodies = file.segment(Layout.PASSING);
    }
    Parts.start(line, lines);
    line.writeBytes(routedKey.bytes(), Partitions.PREFIX, routedKey.length());
    index.add(line.bytes(), line.length(), 1);
    bodies.add(line.bytes(), Parts.HEADER, 1);
    rawBytes += line.length() - Parts.HEADER;
    if (++lines == LINES_PER_PART) {
      endPart();
    }
  }

  /** Returns the parts, once they are durable. */
  List<Part> finish() {
    endPart();
    file.finish();
    return parts;
  }

  private void endPart() {
    if (lines > 0) {
      parts.add(new Part(index.finish().orElseThrow(), bodies.finish().orElseThrow(), rawBytes));
    }
    lines = 0;
    rawBytes = 0;
  }
}
