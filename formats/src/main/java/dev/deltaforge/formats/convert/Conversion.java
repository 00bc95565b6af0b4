package dev.deltaforge.formats.convert;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import dev.deltaforge.formats.json.EncodedFields;
import dev.deltaforge.formats.stream.BulkStream;
import dev.deltaforge.formats.stream.FieldChunker;
import dev.deltaforge.formats.stream.HeapLimits;
import dev.deltaforge.formats.stream.LineChunker;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;

/** JSON Lines that are made as they are read, a record at a time. */
abstract class Conversion extends BulkStream implements LineChunker.Converted {
  private static final JsonFactory JSON =
      new JsonFactoryBuilder().rootValueSeparator((String) null).build();

  private static final ByteBuffer NO_LINE = ByteBuffer.allocate(0);

  /** Takes the fields of the current row that need not be JSON. */
  final EncodedFields encoded = new EncodedFields();

  private final ByteArrayBuilder made = new ByteArrayBuilder();
  private JsonGenerator json;
  private ByteBuffer line = NO_LINE;

  private final HeapLimits limits;
  private final String format;
  private long rowBytes;
  private Runnable outgrow = () -> {};

  Conversion(HeapLimits limits, String format) {
    this.limits = limits;
    this.format = format;
  }

  /** Writes the next row as an object, or nothing if it has no record. Returns false at the end. */
  abstract boolean convertNext(JsonGenerator out) throws IOException;

  /** Is told of memory that the current record is about to take, and throws if that is too much. */
  final void charge(long bytes) {
    rowBytes += bytes;
    if (rowBytes > FieldChunker.LARGE_RECORD) {
      limits.checkRow(rowBytes, format);
      outgrow.run();
    }
  }

  /** Is told that a row was passed over, so that its memory does not count for the next. */
  final void forgetRow() {
    rowBytes = 0;
  }

  @Override
  public final void onLargeLine(Runnable action) {
    outgrow = action;
  }

  @Override
  public final int bytesIntoLine() {
    return line.position();
  }

  @Override
  protected final int readSome(byte[] into, int offset, int length) throws IOException {
    if (!line.hasRemaining() && !makeLine()) {
      return -1;
    }
    int count = Math.min(length, line.remaining());
    line.get(into, offset, count);
    if (!line.hasRemaining()) {
      line = NO_LINE;
    }
    return count;
  }

  private boolean makeLine() throws IOException {
    if (json == null) {
      json =
          JSON.createGenerator(
              new FilterOutputStream(made) {
                @Override
                public void write(byte[] bytes, int offset, int length) {
                  // They are copied once more, when the line is whole.
                  charge(2L * length);
                  made.write(bytes, offset, length);
                }
              });
    }
    rowBytes = 0;
    encoded.clear();
    try {
      if (!convertNext(json)) {
        return false;
      }
    } catch (RuntimeException e) {
      throw Corruption.of(e);
    }
    json.flush();
    if (made.size() > 0) {
      charge(2L * encoded.bytes().length());
      made.write(encoded.bytes().bytes(), 0, encoded.bytes().length());
    }
    made.write('\n');
    line = ByteBuffer.wrap(made.toByteArray());
    made.reset();
    return true;
  }
}
