package dev.deltaforge.engine.ingest.stream;

import java.io.IOException;
import java.io.PushbackInputStream;

/**
 * Hands over a stream's last byte in a read of its own. The zstd library needs that to notice a cut
 * frame: it is content if any frame has ended since its last read, whatever came after that frame.
 */
final class LastByteApart extends BulkStream {
  private final PushbackInputStream in;

  LastByteApart(PushbackInputStream in) {
    this.in = in;
  }

  @Override
  protected int readSome(byte[] into, int offset, int length) throws IOException {
    int count = in.read(into, offset, length);
    if (count > 1) {
      in.unread(into[offset + --count]);
    }
    return count;
  }

  @Override
  public void close() throws IOException {
    in.close();
  }
}
