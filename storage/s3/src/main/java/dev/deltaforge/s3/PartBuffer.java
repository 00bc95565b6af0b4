package dev.deltaforge.s3;

import dev.deltaforge.store.io.LocalCipher;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import software.amazon.awssdk.core.sync.RequestBody;

/**
 * The body of one put, which must be kept until it has arrived. A large one lies in a temporary
 * file, so that hundreds of open files fit in a small heap. For one thread at a time.
 */
final class PartBuffer implements AutoCloseable {
  private static final int MEMORY_BYTES = 1 << 20;

  private final ByteArrayOutputStream tail = new ByteArrayOutputStream();
  private final LocalCipher cipher = LocalCipher.forNewFile();
  private RandomAccessFile file;
  private long size;

  long size() {
    return size;
  }

  void write(byte[] bytes, int offset, int length) throws IOException {
    size += length;
    if (tail.size() + length <= MEMORY_BYTES) {
      tail.write(bytes, offset, length);
      return;
    }
    if (file == null) {
      Path path = Files.createTempFile("deltaforge-part-", null);
      try {
        file = new RandomAccessFile(path.toFile(), "rw");
      } finally {
        // Without a name it goes with the process, even if that is killed.
        Files.delete(path);
      }
    }
    append(tail.toByteArray(), 0, tail.size());
    append(bytes, offset, length);
    tail.reset();
  }

  private void append(byte[] bytes, int offset, int length) throws IOException {
    ByteBuffer stored = cipher.encrypt(file.getFilePointer(), bytes, offset, length);
    file.write(stored.array(), stored.arrayOffset(), length);
  }

  /** Returns the bytes, to be read any number of times. Nothing may be written afterwards. */
  RequestBody body() {
    byte[] last = tail.toByteArray();
    return RequestBody.fromContentProvider(
        () -> new SequenceInputStream(new FromFile(), new ByteArrayInputStream(last)),
        size,
        "application/octet-stream");
  }

  @Override
  public void close() {
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException e) {
      // Its bytes are no longer needed.
    }
  }

  private final class FromFile extends InputStream {
    private long position;

    @Override
    public int read() throws IOException {
      byte[] one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      if (file == null) {
        return -1;
      }
      file.seek(position);
      int count = file.read(into, offset, length);
      cipher.decrypt(position, into, offset, count);
      position += Math.max(0, count);
      return count;
    }
  }
}
