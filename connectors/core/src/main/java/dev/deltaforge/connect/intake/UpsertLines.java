package dev.deltaforge.connect.intake;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.protocol.json.Json;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Turns a table's feed of upserts and deletes into the lines of a batch, and leaves their values'
 * bytes alone.
 */
final class UpsertLines extends OutputStream {
  private static final byte[] UPSERT =
      "{\"op\":\"upsert\",\"row\":{".getBytes(StandardCharsets.UTF_8);
  private static final byte[] DELETE =
      "{\"op\":\"delete\",\"key\":{".getBytes(StandardCharsets.UTF_8);
  private static final byte[] IS_TRUE = ":true,".getBytes(StandardCharsets.UTF_8);

  private final OutputStream out;
  private final byte[] marker;
  private final RowWriter line = new RowWriter();

  UpsertLines(OutputStream out, String deleteMarker) {
    this.out = out;
    marker = Json.WIRE.write(deleteMarker);
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    int start = offset;
    for (int i = offset; i < offset + length; i++) {
      if (bytes[i] == '\n') {
        line.writeBytes(bytes, start, i);
        endLine();
        start = i + 1;
      }
    }
    line.writeBytes(bytes, start, offset + length);
  }

  private void endLine() throws IOException {
    out.write('{');
    if (beginsWith(DELETE)) {
      out.write(marker);
      out.write(IS_TRUE);
    } else if (!beginsWith(UPSERT)) {
      throw new IOException("the upstream store sent a line that is no upsert or delete");
    }
    // Both beginnings have one length, and the last byte closes the envelope.
    out.write(line.bytes(), UPSERT.length, line.length() - UPSERT.length - 1);
    out.write('\n');
    line.truncate(0);
  }

  private boolean beginsWith(byte[] start) {
    return line.length() > start.length
        && Arrays.equals(line.bytes(), 0, start.length, start, 0, start.length);
  }
}
