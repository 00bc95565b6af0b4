package dev.deltaforge.formats.stream;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.util.Arrays;

/** How a stream is compressed. An archive that is cut, corrupt or followed by garbage fails. */
public enum StreamCompression {
  /** Plain, unless its first byte is one that starts an archive, and so no JSON. */
  UNSTATED,
  GZIP,
  ZSTD;

  private static final int GZIP_START = 0x1F;
  private static final byte[] PARQUET_START = {'P', 'A', 'R', '1'};
  private static final int ZSTD_START = 0x28;

  /** What is decompressed, which decides how it waits for the memory of a long zstd window. */
  public enum Use {
    /** It may fail as {@code OVERLOADED}, and its client tries again. */
    UPLOAD,
    /** It waits for as long as other streams advance. */
    FILE,
    /** It does not wait: no more of its window is filled than its reader holds and counts. */
    PAGE
  }

  /** Returns what a file's name says. */
  public static StreamCompression ofName(String name) {
    return name.endsWith(".gz") ? GZIP : name.endsWith(".zst") ? ZSTD : UNSTATED;
  }

  /** Returns the decompressed bytes. Closing them closes {@code compressed}. */
  public InputStream decompress(InputStream compressed) throws IOException {
    return decompress(compressed, Use.FILE);
  }

  /** As the other {@code decompress}, for what may be no file. */
  public InputStream decompress(InputStream compressed, Use use) throws IOException {
    return decompress(
        this == UNSTATED ? compressed : notEmpty(compressed), use, /* checksHeaders= */ true);
  }

  /**
   * As {@link #decompress}, for an archive of a batch that is in the log. Older releases accepted
   * gzip headers with a wrong checksum or a reserved flag, and their batches must still be
   * published.
   */
  public InputStream decompressAccepted(InputStream compressed) throws IOException {
    return decompress(compressed, Use.FILE, /* checksHeaders= */ false);
  }

  /** Returns the same bytes, but fails when they are read if there are none. */
  public static InputStream notEmpty(InputStream archive) {
    return new BulkStream() {
      private boolean begun;

      @Override
      protected int readSome(byte[] into, int offset, int length) throws IOException {
        int count = archive.read(into, offset, length);
        if (count < 0 && !begun) {
          throw new EOFException("it has no bytes, but even an empty archive has some");
        }
        begun = true;
        return count;
      }

      @Override
      public void close() throws IOException {
        archive.close();
      }
    };
  }

  private InputStream decompress(InputStream compressed, Use use, boolean checksHeaders)
      throws IOException {
    try {
      return open(new PushbackInputStream(compressed, PARQUET_START.length), use, checksHeaders);
    } catch (IOException e) {
      compressed.close();
      throw e;
    }
  }

  private InputStream open(PushbackInputStream in, Use use, boolean checksHeaders)
      throws IOException {
    int first = in.read();
    if (first < 0) {
      return in;
    }
    in.unread(first);
    // The name a.parquet.gz may only say how the pages inside are compressed.
    return switch (this == UNSTATED || (first == PARQUET_START[0] && isParquet(in))
        ? ofFirstByte(first)
        : this) {
      case UNSTATED -> in;
      case GZIP -> new Gunzip(in, checksHeaders);
      case ZSTD ->
          new Unzstd(
              in,
              checksHeaders ? HeapLimits.ofThisProcess().zstdWindow() : Long.MAX_VALUE,
              ZstdWindows.OF_THIS_PROCESS.open(use));
    };
  }

  private static boolean isParquet(PushbackInputStream in) throws IOException {
    byte[] start = in.readNBytes(PARQUET_START.length);
    in.unread(start);
    return Arrays.equals(start, PARQUET_START);
  }

  /** Detects the compression of a stream from its first byte. */
  public static StreamCompression ofFirstByte(int first) {
    return first == GZIP_START ? GZIP : first == ZSTD_START ? ZSTD : UNSTATED;
  }
}
