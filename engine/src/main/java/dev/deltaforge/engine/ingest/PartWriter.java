package dev.deltaforge.engine.ingest;

import static dev.deltaforge.engine.ingest.Parts.FINGERPRINT;
import static dev.deltaforge.engine.ingest.Parts.HEADER;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.ingest.json.LineReader;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.sorted.Layout;
import dev.deltaforge.store.sorted.SegmentFile;
import dev.deltaforge.store.sorted.SegmentWriter;
import java.util.List;

/** Writes one part, as {@link Parts} lays it out. For one thread. */
final class PartWriter {
  private final SegmentWriter index;
  private final SegmentWriter bodies;
  private final Fingerprints fingerprints;
  private final RowWriter row = new RowWriter();
  private Content content = Content.EMPTY;
  private long rawBytes;

  PartWriter(SegmentFile file, byte[] secret) {
    index = file.segment(Layout.PROBED);
    bodies = file.segment(Layout.BULKY);
    fingerprints = new Fingerprints(secret);
  }

  /** Adds the line that {@code line} has just read. */
  void add(LineReader line) {
    Parts.start(row, (int) content.lines());
    line.writeKey(row);
    content = content.then(line.isDelete() ? addDelete() : addUpsert(line));
    rawBytes += row.length() - HEADER;
  }

  Parsed finish() {
    List<Part> parts =
        index.finish().stream()
            .map(keys -> new Part(keys, bodies.finish().orElseThrow(), rawBytes))
            .toList();
    return new Parsed(parts, content, 0);
  }

  private byte[] addUpsert(LineReader line) {
    int keyEnd = row.length();
    row.writeFixed(0, FINGERPRINT);
    line.writeRest(row);
    byte[] fingerprint =
        fingerprints
            .add(row.bytes(), HEADER, keyEnd)
            .add(row.bytes(), keyEnd + FINGERPRINT, row.length())
            .finish();
    System.arraycopy(fingerprint, 0, row.bytes(), keyEnd, FINGERPRINT);
    index.add(row.bytes(), keyEnd + FINGERPRINT, 1);
    bodies.add(row.bytes(), row.length(), 1);
    return fingerprint;
  }

  private byte[] addDelete() {
    index.add(row.bytes(), row.length(), 1);
    bodies.add(row.bytes(), HEADER, 1);
    // The other half of the hash, since a record may be nothing but its key.
    byte[] hash = fingerprints.add(row.bytes(), HEADER, row.length()).finish();
    System.arraycopy(hash, FINGERPRINT, hash, 0, FINGERPRINT);
    return hash;
  }
}
