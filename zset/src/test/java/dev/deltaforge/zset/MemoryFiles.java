package dev.deltaforge.zset;

import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.zset.io.FileIO;
import dev.deltaforge.zset.io.NewFile;
import dev.deltaforge.zset.io.OpenFile;
import java.io.ByteArrayOutputStream;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Files in memory, which a test can damage. A file can be read only once it is finished. */
final class MemoryFiles implements FileIO {
  final AtomicInteger reads = new AtomicInteger();
  private final Map<String, byte[]> finished = new ConcurrentHashMap<>();

  @Override
  public NewFile create(String path) {
    if (finished.containsKey(path)) {
      throw new IllegalStateException(path + " exists");
    }
    ByteArrayOutputStream written = new ByteArrayOutputStream();
    return new NewFile() {
      @Override
      public void write(byte[] bytes, int offset, int length) {
        written.write(bytes, offset, length);
      }

      @Override
      public void finish() {
        finished.put(path, written.toByteArray());
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public OpenFile open(String path) {
    byte[] bytes = finished.get(path);
    if (bytes == null) {
      throw new DamagedFileException(path, "it is missing");
    }
    return new OpenFile() {
      @Override
      public void read(long position, byte[] into, int offset, int length) {
        reads.incrementAndGet();
        if (position + length > bytes.length) {
          throw new DamagedFileException(path, "it is cut short");
        }
        System.arraycopy(bytes, (int) position, into, offset, length);
      }

      @Override
      public void close() {}
    };
  }

  /** Flips a random bit in one byte of a file. */
  void flipBit(String path, int position, Random random) {
    finished.get(path)[position] ^= (byte) (1 << random.nextInt(Byte.SIZE));
  }
}
