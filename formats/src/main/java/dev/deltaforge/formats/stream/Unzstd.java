package dev.deltaforge.formats.stream;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdIOException;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Decompresses zstd, which may start with its dictionary, as the IIPC's {@code .warc.zst} does. */
final class Unzstd extends BulkStream {
  private static final int DICTIONARY_FRAME = 0x184D2A5D;
  private static final int FRAME_HEADER_BYTES = 2 * Integer.BYTES;
  private static final int LARGEST_DICTIONARY = 16 << 20;
  private static final int LARGEST_WINDOW_LOG = 31;

  private final ZstdInputStreamNoFinalizer frames;
  private final int windowLog;
  private final ZstdWindows.Window window;
  private final ZstdHeaders headers = new ZstdHeaders();

  Unzstd(InputStream compressed, long mostWindowBytes, ZstdWindows.Window window)
      throws IOException {
    this.window = window;
    PushbackInputStream in = new PushbackInputStream(compressed, FRAME_HEADER_BYTES);
    byte[] dictionary = readDictionary(in);
    windowLog = Math.min(LARGEST_WINDOW_LOG, 63 - Long.numberOfLeadingZeros(mostWindowBytes));
    frames = new ZstdInputStreamNoFinalizer(new LastByteApart(in), RecyclingBufferPool.INSTANCE);
    try {
      frames.setLongMax(windowLog);
      if (dictionary.length > 0) {
        frames.setDict(dictionary);
      }
    } catch (IOException e) {
      frames.close();
      throw e;
    }
  }

  @Override
  protected int readSome(byte[] into, int offset, int length) throws IOException {
    try {
      int count = frames.read(into, offset, length);
      window.decompressed(count);
      return count;
    } catch (ZstdIOException e) {
      if (e.getErrorCode() != Zstd.errFrameParameterWindowTooLarge()) {
        throw e;
      }
      throw new IOException(
          """
          its zstd window is over %d MiB. Compress it with --long=%d or less, or give the process \
          a larger heap, such as DELTAFORGE_JAVA_OPTS=-Xmx8g"""
              .formatted(1 << (windowLog - 20), windowLog),
          e);
    }
  }

  @Override
  public void close() throws IOException {
    try (window) {
      frames.close();
    }
  }

  /** Waits for the window of each frame that starts in these bytes. */
  private void makeRoomFor(byte[] compressed, int offset, int length) {
    long bytes = headers.scan(compressed, offset, length);
    window.growTo(Math.min(bytes, 1L << windowLog));
  }

  /** Returns no bytes if the stream has no dictionary. One that it has may be compressed itself. */
  private static byte[] readDictionary(PushbackInputStream in) throws IOException {
    byte[] header = in.readNBytes(FRAME_HEADER_BYTES);
    if (header.length < FRAME_HEADER_BYTES || intAt(header, 0) != DICTIONARY_FRAME) {
      in.unread(header);
      return new byte[0];
    }
    long size = Integer.toUnsignedLong(intAt(header, Integer.BYTES));
    byte[] dictionary = in.readNBytes((int) Math.min(size, LARGEST_DICTIONARY));
    boolean isWhole = dictionary.length == size;
    if (isWhole && size >= Integer.BYTES && intAt(dictionary, 0) == Zstd.magicNumber()) {
      try (InputStream packed =
          new ZstdInputStreamNoFinalizer(new ByteArrayInputStream(dictionary))) {
        dictionary = packed.readNBytes(LARGEST_DICTIONARY);
        isWhole = packed.read() < 0;
      }
    }
    if (!isWhole) {
      throw new IOException("its zstd dictionary is cut short, or has over 16 MiB");
    }
    return dictionary;
  }

  private static int intAt(byte[] bytes, int offset) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getInt(offset);
  }

  /**
   * Hands over a stream's last byte in a read of its own. The zstd library needs that to notice a
   * cut frame: it reports no error if any frame has ended since its last read, whatever came after
   * that frame.
   */
  private final class LastByteApart extends BulkStream {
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
      makeRoomFor(into, offset, count);
      return count;
    }

    @Override
    public void close() throws IOException {
      in.close();
    }
  }
}
