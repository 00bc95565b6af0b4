package dev.deltaforge.formats.parse;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.batch.Fingerprints;
import dev.deltaforge.engine.batch.PartLayout;
import dev.deltaforge.engine.schema.InputSchema;
import dev.deltaforge.formats.json.LineReader;
import dev.deltaforge.formats.json.LongString;
import dev.deltaforge.formats.marker.Marking;
import dev.deltaforge.formats.marker.SeenLines;
import dev.deltaforge.formats.stream.FieldChunker;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Finds the fingerprints of JSON Lines without decoding their long strings, by {@link SeenLines}.
 * All other fields are parsed as usual, so a line's fetch time may differ. For one thread.
 *
 * <p>A record's bytes are a function of its input, its schema version, its other fields, and the
 * name and the bytes of its long string. All those go into a hash that is as strong as a
 * fingerprint. Even so, the result is used only for a marker: a line that its basis lacks is parsed
 * after all.
 */
final class LineRecognizer {
  private final SeenLines seen;
  private final Fingerprints hashes;
  private final LineReader reader;
  private final LongString text;
  private final byte[] schema;
  private final RowWriter others = new RowWriter();
  private final ByteBuffer ofText = ByteBuffer.allocate(PartLayout.FINGERPRINT);
  private final ByteBuffer ofLine = ByteBuffer.allocate(3 * Long.BYTES);

  LineRecognizer(Marking marking, Fingerprints hashes, LineReader reader, InputSchema schema) {
    seen = marking.seen();
    this.hashes = hashes;
    this.reader = reader;
    byte[] format =
        (marking.input() + " " + schema.number() + " " + schema.format()).getBytes(UTF_8);
    this.schema = Arrays.copyOf(hashes.add(format, 0, format.length).finish(), Long.BYTES);
    text = reader.skipKnownStrings(this::knows);
  }

  /** Appends the fingerprint of the upsert that has just been read, if it is known. */
  boolean tryToAppendFingerprint(RowWriter out) {
    if (!applies()) {
      return false;
    }
    others.truncate(0).writeBytes(ofText.array(), 0, ofText.capacity());
    others.writeBytes(schema, 0, schema.length);
    others.writeString(text.field());
    reader.writeBesideLongString(others);
    ofLine.put(
        0, hashes.addCondensed(others.bytes(), 0, others.length()).finish(), 0, ofLine.capacity());
    return seen.appendFingerprint(ofText.getLong(0), ofLine, out);
  }

  /** Notes the fingerprint that was computed for that upsert instead. */
  void learn(byte[] row, int from) {
    if (applies()) {
      seen.add(ofText.getLong(0), ofLine, ByteBuffer.wrap(row, from, PartLayout.FINGERPRINT));
    }
  }

  /** As {@link LineReader#writeRestAgain}. */
  void writeRestAgain(int lineStart, RowWriter out) {
    reader.writeRestAgain(lineStart, out);
  }

  /** A huge line is not copied once more. */
  private boolean applies() {
    return text.field() != null && reader.length() <= FieldChunker.LARGE_RECORD;
  }

  private boolean knows(byte[] bytes, int from, int to) {
    ofText.put(0, hashes.addCondensed(bytes, from, to).finish(), 0, ofText.capacity());
    return seen.hasString(ofText.getLong(0));
  }
}
