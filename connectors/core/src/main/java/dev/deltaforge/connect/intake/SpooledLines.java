package dev.deltaforge.connect.intake;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.source.FileSource;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A source's lines in a temporary file. The file loses its name at once, so its room is free again
 * however the process ends.
 */
@SuppressWarnings("serial") // It never leaves its process.
final class SpooledLines implements FileSource, Closeable {
  private final String name;
  private final RandomAccessFile file;

  SpooledLines() throws IOException {
    Path path = Files.createTempFile("deltaforge-source-", ".jsonl");
    name = path.toString();
    try {
      file = new RandomAccessFile(name, "rw");
    } finally {
      Files.delete(path);
    }
  }

  /** Returns a stream for more lines, which begin a line. Close it before the first read. */
  OutputStream output() throws IOException {
    if (file.length() > 0) {
      file.seek(file.length() - 1);
      if (file.read() != '\n') {
        file.write('\n');
      }
    }
    return new BufferedOutputStream(new FileOutputStream(file.getFD()), 1 << 16) {
      /** A source may close what it is given, and the file must outlast that. */
      @Override
      public void close() throws IOException {
        flush();
      }
    };
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  public synchronized long size() {
    try {
      return file.length();
    } catch (IOException e) {
      throw unavailable(e);
    }
  }

  @Override
  public InputStream open() {
    return new InputStream() {
      private long position;

      @Override
      public int read() {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
      }

      @Override
      public int read(byte[] into, int offset, int length) {
        int count = readAt(position, into, offset, length);
        position += Math.max(0, count);
        return count;
      }
    };
  }

  @Override
  public synchronized void close() {
    try {
      file.close();
    } catch (IOException e) {
      throw unavailable(e);
    }
  }

  private synchronized int readAt(long position, byte[] into, int offset, int length) {
    try {
      file.seek(position);
      return file.read(into, offset, length);
    } catch (IOException e) {
      throw unavailable(e);
    }
  }

  /** A fault of the disk must not pass for one of the lines. */
  private DeltaForgeException unavailable(IOException cause) {
    return new DeltaForgeException(
        ErrorCode.UNAVAILABLE,
        "Cannot read the temporary copy of %s (%s). None of the batch was accepted."
            .formatted(name, cause),
        cause);
  }
}
