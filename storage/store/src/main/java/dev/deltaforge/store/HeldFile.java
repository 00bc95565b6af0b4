package dev.deltaforge.store;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.zset.io.FileIO;
import dev.deltaforge.zset.io.NewFile;
import dev.deltaforge.zset.io.OpenFile;
import java.nio.ByteBuffer;

/**
 * A storage in which one new file stays in memory for as long as it is small. The file can be read
 * once it is finished. Its writer and its readers must take turns.
 */
final class HeldFile implements FileIO {
  static final int MOST_BYTES = Runtime.getRuntime().maxMemory() < (512 << 20) ? 2 << 20 : 4 << 20;

  private final FileIO storage;
  private final String path;
  private final Runnable beforeStoring;

  /** Is null once the file is in the storage, or has been dropped. */
  private RowWriter held = new RowWriter();

  HeldFile(FileIO storage, String path, Runnable beforeStoring) {
    this.storage = storage;
    this.path = path;
    this.beforeStoring = beforeStoring;
  }

  boolean isHeld() {
    return held != null;
  }

  int heldBytes() {
    return held == null ? 0 : held.length();
  }

  /** Makes the finished file durable under its own path, unless it has no bytes. */
  void store() {
    if (heldBytes() > 0) {
      beforeStoring.run();
      try (NewFile file = storage.create(path)) {
        moveTo(file);
        file.finish();
      }
    }
  }

  void drop() {
    held = null;
  }

  @Override
  public NewFile create(String wanted) {
    return wanted.equals(path) ? new Writer() : storage.create(wanted);
  }

  @Override
  public OpenFile open(String wanted) {
    if (held == null || !wanted.equals(path)) {
      return storage.open(wanted);
    }
    ByteBuffer bytes = ByteBuffer.wrap(held.bytes(), 0, held.length());
    return new OpenFile() {
      @Override
      public void read(long position, byte[] into, int offset, int length) {
        bytes.get(Math.toIntExact(position), into, offset, length);
      }

      @Override
      public void close() {}
    };
  }

  private void moveTo(NewFile file) {
    file.write(held.bytes(), 0, held.length());
    drop();
  }

  private final class Writer implements NewFile {
    private NewFile stored;

    @Override
    public void write(byte[] bytes, int offset, int length) {
      if (stored == null && length > MOST_BYTES - held.length()) {
        beforeStoring.run();
        stored = storage.create(path);
        moveTo(stored);
      }
      if (stored == null) {
        held.writeBytes(bytes, offset, offset + length);
      } else {
        stored.write(bytes, offset, length);
      }
    }

    @Override
    public void finish() {
      if (stored != null) {
        stored.finish();
      }
    }

    @Override
    public void close() {
      if (stored != null) {
        stored.close();
      }
    }
  }
}
