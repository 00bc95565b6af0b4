package dev.deltaforge.engine.batch;

import static dev.deltaforge.engine.batch.PartLayout.FINGERPRINT;
import static dev.deltaforge.engine.batch.PartLayout.HEADER;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.graph.InputLayout;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.schema.BodyFormat.BodyEncoder;
import dev.deltaforge.engine.schema.Schemas;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.SegmentCursor;
import dev.deltaforge.zset.SegmentReader;
import java.util.Arrays;
import java.util.function.BiConsumer;

/** Reads the bodies of chosen lines of one part, and as little else as it can. For one thread. */
public final class BodyReader implements AutoCloseable {
  private final Part part;
  private final InputLayout input;
  private final Schemas schemas;
  private final SegmentCursor rows;
  private final RowWriter header = new RowWriter();
  private final RowWriter nextHeader = new RowWriter();
  private final OriginalLines original;
  private final SegmentReader reader;
  private final BiConsumer<Cursor, RowWriter> marked;
  private BodyEncoder encoder;
  private OriginalFormat.LineParser parser;
  private SegmentCursor index;

  /**
   * It reads markers too, by a function that appends the record of one, given its row of the index.
   */
  public BodyReader(
      SegmentReader reader,
      Part part,
      InputLayout input,
      Schemas schemas,
      BiConsumer<Cursor, RowWriter> marked) {
    this.reader = reader;
    this.marked = marked;
    this.schemas = schemas;
    this.part = part;
    this.input = input;
    original = originalOf(reader, part);
    // Bodies are left unpacked only on a local disk, where many small reads beat a few large ones.
    boolean local = part.bodies().bytes() >= part.rawBytes();
    rows = local ? reader.probe(part.bodies()) : reader.scan(part.bodies());
  }

  /** Returns a reader of markers too, by the store's confirmed schemas. */
  public static BodyReader withBases(
      SegmentReader reader,
      Part part,
      Input<?> input,
      Store store,
      BiConsumer<Cursor, RowWriter> marked) {
    return new BodyReader(reader, part, InputLayout.of(input), Schemas.in(store), marked);
  }

  /** Appends an upsert's key, fingerprint and other fields. Lines must come in ascending order. */
  public void read(int line, RowWriter out) {
    PartLayout.start(header, line);
    if (rows.seek(header.bytes(), HEADER) < HEADER) {
      throw lacks(part, line);
    }
    if (rows.length() == HEADER) {
      readMarker(line, out);
      return;
    } else if (original == null) {
      out.writeBytes(rows.row(), HEADER, rows.length());
      return;
    }
    RowReader in = new RowReader().reset(rows.row(), HEADER);
    input.keyShape().skip(in);
    int place = in.position() + FINGERPRINT;
    out.writeBytes(rows.row(), HEADER, place);
    byte[] text = original.read(in.reset(rows.row(), place));
    int rules = in.position() < rows.length() ? in.readByte() : 0;
    if (encoder == null) {
      // The fingerprints are of the fields that were kept when the part was accepted.
      int version = in.position() < rows.length() ? (int) in.readLong() : 0;
      encoder = new BodyEncoder(schemas.of(input).asOf(version));
    }
    if (parser == null) {
      parser = original.format().parser(encoder);
    }
    parser.parse(text, rules, out);
    // It holds on to its last line, and the job's maps may need the heap of a long one.
    parser = text.length > OriginalLines.LONG_LINE_BYTES ? null : parser;
  }

  /**
   * Appends a block of at least so many bytes as it is stored, if this line's row ends it. Returns
   * how many bytes it has when unpacked, or 0 if the line is to be {@linkplain #read read}. The
   * part must have no original.
   */
  public int copyBlockOf(int line, long leastBytes, RowWriter out) {
    PartLayout.start(header, line);
    PartLayout.start(nextHeader, line + 1);
    return rows.copyBlockOf(header, line + 1 < part.lines() ? nextHeader : null, leastBytes, out);
  }

  /** Returns a cursor on a line's row of the index. Lines must come in ascending order. */
  public Cursor inIndex(int line) {
    if (index == null) {
      index = reader.cursor(part.index());
    }
    PartLayout.start(header, line);
    if (index.seek(header.bytes(), HEADER) < HEADER) {
      throw lacks(part, line);
    }
    return index;
  }

  private void readMarker(int line, RowWriter out) {
    if (marked == null || !PartLayout.isMarker(inIndex(line))) {
      throw lacks(part, line);
    }
    marked.accept(index, out);
  }

  /** Reads every line of a part, and throws at the first damage. It needs no job. */
  public static void check(SegmentReader reader, Part part) {
    SegmentCursor index = reader.cursor(part.index());
    SegmentCursor bodies = reader.cursor(part.bodies());
    RowReader in = new RowReader();
    try (OriginalLines original = originalOf(reader, part)) {
      for (int line = 0; index.next(); line++) {
        if (!bodies.next()) {
          throw lacks(part, line);
        }
        if (original != null && bodies.length() > HEADER) {
          original.read(in.reset(bodies.row(), placeIn(index, bodies)));
        }
      }
    }
  }

  @Override
  public void close() {
    reader.recycle(rows);
    if (original != null) {
      original.close();
    }
  }

  /**
   * Returns where an upsert's row of the bodies has the place of its line. Its row of the index is
   * all that comes before that, and perhaps a stamp, which in JSON Lines has no validators.
   */
  private static int placeIn(SegmentCursor index, SegmentCursor bodies) {
    int end = index.length();
    boolean isPrefix =
        end <= bodies.length() && Arrays.equals(index.row(), 0, end, bodies.row(), 0, end);
    return isPrefix ? end : end - Stamp.VALUE_BYTES - 1;
  }

  /** Returns null for a part that holds its own bodies. */
  private static OriginalLines originalOf(SegmentReader reader, Part part) {
    return part.original() == null ? null : new OriginalLines(reader, part.original());
  }

  private static DamagedFileException lacks(Part part, int line) {
    return new DamagedFileException(part.bodies().file(), "a part lacks its line " + line);
  }
}
