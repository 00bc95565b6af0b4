package dev.deltaforge.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.io.SequenceInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.UUID;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * JSON Lines that are plain or compressed with gzip or zstd, and can be read again and again.
 *
 * <p>Both libraries take some cut or damaged archives for complete ones, which would lose lines
 * silently. So a random end marker is appended as one more member or frame, and must come out.
 */
record LineSource(String name, Opener opener) {
  private static final int GZIP_START = 0x1F;
  private static final int ZSTD_START = 0x28;
  private static final int FIRST_BUFFER = 64 << 10;
  private static final int LONGEST_LINE = 512 << 20;

  interface Opener {
    InputStream open() throws IOException;
  }

  interface LineHandler {
    /** Takes the line that starts at {@code from}. Its line feed is at {@code to}. */
    void accept(byte[] bytes, int from, int to) throws IOException;
  }

  static LineSource of(Path file) {
    return new LineSource(file.toString(), () -> Files.newInputStream(file));
  }

  static LineSource of(byte[] lines) {
    return new LineSource("", () -> new ByteArrayInputStream(lines));
  }

  /** A pipe does not count, since it cannot be read twice. */
  static boolean isJsonLines(Path file) {
    return Files.isRegularFile(file)
        && !file.toString().matches("(?s).*\\.(warc|parquet)(\\.gz|\\.zst)?");
  }

  void forEachLine(LineHandler handler) throws IOException {
    String marker = UUID.randomUUID().toString();
    byte[] last = marker.getBytes(UTF_8);
    try (InputStream packed = opener.open();
        InputStream in = unpack(packed, ("\n" + marker + "\n").getBytes(UTF_8))) {
      byte[] buffer = new byte[FIRST_BUFFER];
      int filled = 0;
      for (int count; (count = in.read(buffer, filled, buffer.length - filled)) >= 0; ) {
        int start = 0;
        int end = filled + count;
        int at = ByteSearch.indexOf(buffer, filled, end, '\n');
        while (at < end) {
          if (Arrays.equals(buffer, start, at, last, 0, last.length)) {
            return;
          }
          handler.accept(buffer, start, at);
          start = at + 1;
          at = ByteSearch.indexOf(buffer, start, end, '\n');
        }
        filled += count - start;
        if (start > 0) {
          System.arraycopy(buffer, start, buffer, 0, filled);
        } else if (filled == LONGEST_LINE) {
          throw new IOException(name + " has a line that is too long");
        } else if (filled == buffer.length) {
          buffer = Arrays.copyOf(buffer, 2 * filled);
        }
      }
    }
    throw new EOFException(name + " is cut short, or ends with garbage");
  }

  /** Tells the compression as a server does: by the name, or else by the first byte. */
  private InputStream unpack(InputStream packed, byte[] marker) throws IOException {
    PushbackInputStream in = new PushbackInputStream(packed);
    int first = in.read();
    if (first >= 0) {
      in.unread(first);
    }
    if (name.endsWith(".gz") || (first == GZIP_START && !name.endsWith(".zst"))) {
      var member = new ByteArrayOutputStream();
      try (var out = new GZIPOutputStream(member)) {
        out.write(marker);
      }
      return new GZIPInputStream(followedBy(in, member.toByteArray()), FIRST_BUFFER);
    } else if (name.endsWith(".zst") || first == ZSTD_START) {
      return new ZstdInputStream(followedBy(in, Zstd.compress(marker)));
    }
    return followedBy(in, marker);
  }

  private static InputStream followedBy(InputStream in, byte[] end) {
    return new SequenceInputStream(in, new ByteArrayInputStream(end)) {
      /** The JDK looks for another gzip member only if bytes are said to be available. */
      @Override
      public int available() {
        return 1;
      }
    };
  }
}
