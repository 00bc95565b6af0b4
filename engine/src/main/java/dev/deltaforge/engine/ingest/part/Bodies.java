package dev.deltaforge.engine.ingest.part;

import static dev.deltaforge.engine.ingest.part.Parts.FINGERPRINT;
import static dev.deltaforge.engine.ingest.part.Parts.HEADER;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.ingest.json.LineReader;
import dev.deltaforge.engine.ingest.stream.FileStream;
import dev.deltaforge.engine.ingest.stream.Packing;
import dev.deltaforge.engine.schema.BodyEncoder;
import dev.deltaforge.engine.schema.Schemas;
import dev.deltaforge.store.error.DamagedFileException;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.sorted.SegmentCursor;
import dev.deltaforge.store.sorted.SegmentReader;
import java.io.IOException;
import java.io.InputStream;

/** Reads the bodies of chosen lines of one part, and as little else as it can. For one thread. */
public final class Bodies implements AutoCloseable {
  private final SegmentReader reader;
  private final Part part;
  private final Input<?> input;
  private final Schemas schemas;
  private final SegmentCursor rows;
  private final RowWriter header = new RowWriter();
  private BodyEncoder encoder;
  private InputStream original;
  private long position;

  public Bodies(SegmentReader reader, Part part, Input<?> input, Schemas schemas) {
    this.schemas = schemas;
    this.reader = reader;
    this.part = part;
    this.input = input;
    // Bodies are left unpacked only on a local disk, where many small reads beat a few large ones.
    boolean local = part.bodies().bytes() >= part.rawBytes();
    rows = local ? reader.probe(part.bodies()) : reader.cursor(part.bodies());
  }

  /** Appends an upsert's key, fingerprint and other fields. Lines must come in ascending order. */
  public void read(int line, RowWriter out) {
    Parts.start(header, line);
    if (rows.seek(header.bytes(), HEADER) < HEADER) {
      throw new DamagedFileException(part.bodies().file(), "a part lacks its line " + line);
    }
    if (part.original() == null) {
      out.writeBytes(rows.row(), HEADER, rows.length());
      return;
    }
    RowReader in = new RowReader().reset(rows.row(), HEADER);
    input.keyShape().skip(in);
    int place = in.position() + FINGERPRINT;
    out.writeBytes(rows.row(), HEADER, place);
    in.reset(rows.row(), place);
    byte[] text = readAgain(in.readLong(), (int) in.readLong(), in.readLong());
    boolean keepsScales = in.position() < rows.length() && in.readByte() == Parts.KEEPS_SCALES;
    if (encoder == null) {
      // The fingerprints are of the fields that were kept when the part was accepted.
      int version = in.position() < rows.length() ? (int) in.readLong() : 0;
      encoder = new BodyEncoder(schemas.of(input).asOf(version));
    }
    LineReader parsed = new LineReader(input, encoder, text, text.length - LineReader.PADDING);
    parsed.next();
    if (keepsScales) {
      parsed.writeRest(out);
    } else {
      parsed.writeRestWithoutScales(out);
    }
  }

  @Override
  public void close() {
    try {
      if (original != null) {
        original.close();
      }
    } catch (IOException e) {
      throw damaged(e.getMessage());
    }
  }

  /** Leaves the line feed out of what it reads, as the file's last line may have none. */
  private byte[] readAgain(long start, int length, long checksum) {
    byte[] bytes = new byte[length + 1 + LineReader.PADDING];
    try {
      if (original == null) {
        original = open(part.original());
      }
      original.skipNBytes(start - position);
      position = start + original.readNBytes(bytes, 0, length);
    } catch (IOException e) {
      throw damaged("it cannot be unpacked (" + e.getMessage() + ")");
    }
    if (Parts.checksum(bytes, 0, length) != checksum) {
      throw damaged("the line at byte " + start + " is not what was accepted");
    }
    bytes[length] = '\n';
    return bytes;
  }

  private InputStream open(Part.Original kept) throws IOException {
    FileStream bytes = new FileStream(reader.files(), kept.file(), kept.start() + kept.size());
    bytes.skipNBytes(kept.start());
    // An upload that is kept inside a file of ours is an archive, and so must be read from its
    // start.
    return Packing.ofName(kept.file()).unpackAccepted(kept.start() > 0 ? bytes.eagerly() : bytes);
  }

  private DamagedFileException damaged(String problem) {
    return new DamagedFileException(part.original().file(), problem);
  }
}
