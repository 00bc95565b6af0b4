package dev.deltaforge.formats.source;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.io.LocalCipher;
import dev.deltaforge.zset.Checksums;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * A stream's bytes in the temporary folder, whose faults are not the fault of the stream's data.
 * Each page has a checksum in memory, since the data need have none. For one thread.
 */
final class TemporaryCopy implements ReadOnlyChannel {
  private static final int PAGE_BYTES = 64 << 10;

  private final SeekableByteChannel file;
  private final List<Integer> checksums = new ArrayList<>();
  private final byte[] page = new byte[PAGE_BYTES];
  private final LocalCipher cipher = LocalCipher.forNewFile();
  private int loaded = -1;
  private long size;
  private long position;

  private TemporaryCopy(SeekableByteChannel file) {
    this.file = file;
  }

  /** Returns a file that vanishes when it is closed. Throws {@code IOException} only from reads. */
  static SeekableByteChannel of(InputStream in) throws IOException {
    return of(in, create());
  }

  /** Takes over {@code file}, which is empty. */
  static SeekableByteChannel of(InputStream in, SeekableByteChannel file) throws IOException {
    TemporaryCopy copy = new TemporaryCopy(file);
    try {
      for (int count; (count = in.readNBytes(copy.page, 0, PAGE_BYTES)) > 0; ) {
        copy.append(count);
      }
      return copy;
    } catch (IOException | RuntimeException e) {
      copy.close();
      throw e;
    }
  }

  @Override
  public int read(ByteBuffer into) {
    if (position >= size) {
      return -1;
    }
    int from = (int) (position % PAGE_BYTES);
    int length = (int) Math.min(PAGE_BYTES, size - (position - from));
    load((int) (position / PAGE_BYTES), length);
    int count = Math.min(into.remaining(), length - from);
    into.put(page, from, count);
    position += count;
    return count;
  }

  @Override
  public long position() {
    return position;
  }

  @Override
  public SeekableByteChannel position(long newPosition) {
    if (newPosition < 0) {
      throw new IllegalArgumentException("a position before the file's start");
    }
    position = newPosition;
    return this;
  }

  @Override
  public long size() {
    return size;
  }

  @Override
  public boolean isOpen() {
    return file.isOpen();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private void append(int length) {
    checksums.add(checksum(length));
    ByteBuffer bytes = cipher.encrypt(size, page, 0, length);
    size += length;
    try {
      while (bytes.hasRemaining()) {
        file.write(bytes);
      }
    } catch (IOException e) {
      throw unavailable(e);
    }
  }

  private void load(int number, int length) {
    if (number == loaded) {
      return;
    }
    loaded = -1;
    try {
      InputStream in = Channels.newInputStream(file.position((long) number * PAGE_BYTES));
      int count = in.readNBytes(page, 0, length);
      cipher.decrypt((long) number * PAGE_BYTES, page, 0, count);
      if (count < length || checksum(length) != checksums.get(number)) {
        throw new IOException("the copy fails its checksum");
      }
    } catch (IOException e) {
      throw unavailable(e);
    }
    loaded = number;
  }

  private int checksum(int length) {
    return Checksums.of(page, 0, length);
  }

  private static SeekableByteChannel create() {
    try {
      return Files.newByteChannel(
          Files.createTempFile(folder(), "deltaforge-", ".copy"), READ, WRITE, DELETE_ON_CLOSE);
    } catch (IOException e) {
      throw unavailable(e);
    }
  }

  private static Path folder() {
    return Path.of(System.getProperty("java.io.tmpdir"));
  }

  private static DeltaForgeException unavailable(IOException cause) {
    return new DeltaForgeException(
        ErrorCode.UNAVAILABLE,
        "Cannot copy a file of the batch to %s: %s. None of the batch was accepted. Make room there, or check its disk, and send it again."
            .formatted(folder(), cause),
        cause);
  }
}
