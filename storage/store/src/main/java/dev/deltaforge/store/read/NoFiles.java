package dev.deltaforge.store.read;

import dev.deltaforge.zset.io.FileIO;
import dev.deltaforge.zset.io.NewFile;
import dev.deltaforge.zset.io.OpenFile;

/** Stands in for the storage in a read that may use only the block cache. */
final class NoFiles implements FileIO, OpenFile {
  static final NoFiles INSTANCE = new NoFiles();

  /** The read needs bytes that are not in memory. */
  static final class Miss extends RuntimeException {
    private static final long serialVersionUID = 1;

    Miss() {
      super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    }
  }

  private NoFiles() {}

  @Override
  public NewFile create(String path) {
    throw new UnsupportedOperationException("A read creates no file.");
  }

  @Override
  public OpenFile open(String path) {
    return this;
  }

  @Override
  public void read(long position, byte[] into, int offset, int length) {
    throw new Miss();
  }

  @Override
  public void close() {}
}
