package dev.deltaforge.engine.ingest.stream;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;
import java.util.zip.ZipException;

/**
 * Unpacks gzip members (RFC 1952) up to the very end of a stream. The JDK's own reader takes
 * garbage after a member, a cut header or a pause in the stream for the end, and so loses lines.
 */
final class Gunzip extends BulkStream {
  private static final int MAGIC_AND_METHOD = 0x088B1F;
  private static final int HAS_HEADER_CRC = 2;
  private static final int HAS_EXTRA = 4;
  private static final int HAS_NAME = 8;
  private static final int HAS_COMMENT = 16;

  private final InputStream in;
  private final ByteBuffer packed = ByteBuffer.allocate(32 << 10).limit(0);
  private final Inflater inflater = new Inflater(true);
  private final CRC32 crc = new CRC32();
  private boolean inMember;

  Gunzip(InputStream in) {
    this.in = in;
  }

  @Override
  protected int readSome(byte[] into, int offset, int length) throws IOException {
    while (inMember || fill()) {
      if (!inMember) {
        startMember();
      }
      int count = inflate(into, offset, length);
      if (count > 0) {
        crc.update(into, offset, count);
        return count;
      }
      if (inflater.finished()) {
        endMember();
      } else {
        requireMore();
      }
    }
    return -1;
  }

  @Override
  public void close() throws IOException {
    inflater.end();
    in.close();
  }

  private int inflate(byte[] into, int offset, int length) throws ZipException {
    try {
      inflater.setInput(packed);
      return inflater.inflate(into, offset, length);
    } catch (DataFormatException e) {
      throw new ZipException("the gzip data is corrupt (" + e.getMessage() + ")");
    }
  }

  private void startMember() throws IOException {
    if (number(3) != MAGIC_AND_METHOD) {
      throw new ZipException("it is not gzip data");
    }
    int flags = number(1);
    skipBytes(6);
    skipBytes((flags & HAS_EXTRA) == 0 ? 0 : number(2));
    for (int texts = Integer.bitCount(flags & (HAS_NAME | HAS_COMMENT)); texts > 0; ) {
      texts -= number(1) == 0 ? 1 : 0;
    }
    skipBytes((flags & HAS_HEADER_CRC) == 0 ? 0 : 2);
    inflater.reset();
    crc.reset();
    inMember = true;
  }

  private void endMember() throws IOException {
    if (number(4) != (int) crc.getValue() || number(4) != (int) inflater.getBytesWritten()) {
      throw new ZipException("the gzip data before it fails its checksum");
    }
    inMember = false;
  }

  private void skipBytes(int count) throws IOException {
    for (int i = 0; i < count; i++) {
      number(1);
    }
  }

  /** Reads a number of so many bytes, low first. */
  private int number(int bytes) throws IOException {
    int value = 0;
    for (int i = 0; i < bytes; i++) {
      requireMore();
      value |= (packed.get() & 0xFF) << Byte.SIZE * i;
    }
    return value;
  }

  private void requireMore() throws IOException {
    if (!fill()) {
      throw new EOFException("the gzip data is cut short");
    }
  }

  private boolean fill() throws IOException {
    if (!packed.hasRemaining()) {
      packed.position(0).limit(Math.max(0, in.read(packed.array())));
    }
    return packed.hasRemaining();
  }
}
