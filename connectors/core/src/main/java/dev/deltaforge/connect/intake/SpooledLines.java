package dev.deltaforge.connect.intake;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.source.FileSource;
import dev.deltaforge.store.io.LocalCipher;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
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
  private final LocalCipher cipher = LocalCipher.forNewFile();
  private volatile boolean endsWithLine = true;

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
    OutputStream lines =
        new OutputStream() {
          @Override
          public void write(int one) throws IOException {
            append(new byte[] {(byte) one}, 0, 1);
          }

          @Override
          public void write(byte[] bytes, int offset, int length) throws IOException {
            append(bytes, offset, length);
          }
        };
    if (!endsWithLine) {
      lines.write('\n');
    }
    // A source may close what it is given, and the file outlasts that.
    return new BufferedOutputStream(lines, 1 << 16);
  }

  private synchronized void append(byte[] bytes, int offset, int length) throws IOException {
    ByteBuffer stored = cipher.encrypt(file.length(), bytes, offset, length);
    file.seek(file.length());
    file.write(stored.array(), stored.arrayOffset(), length);
    endsWithLine = length == 0 ? endsWithLine : bytes[offset + length - 1] == '\n';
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
      int count = file.read(into, offset, length);
      cipher.decrypt(position, into, offset, count);
      return count;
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
