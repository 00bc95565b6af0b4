package dev.deltaforge.zset.io;

import java.util.Optional;

/** A finished file. Thread-safe. */
public interface OpenFile extends AutoCloseable {
  /** Reads exactly {@code length} bytes from {@code position}. */
  void read(long position, byte[] into, int offset, int length);

  /**
   * Returns where a read ahead should stop, if it costs nothing to know. The file may be longer.
   */
  default long knownEnd() {
    return Long.MAX_VALUE;
  }

  /**
   * Reports that bytes read here failed their checksum.
   *
   * @return whether they came from a copy which is now dropped, so that another read may do better
   */
  default boolean distrust() {
    return false;
  }

  /**
   * If reads may come from a copy, returns the file itself, which is closed with this one. Each
   * wrapper between a cache and a writer of records must forward this.
   */
  default Optional<OpenFile> behindCopy() {
    return Optional.empty();
  }

  @Override
  void close();

  /** Returns a file's first bytes, which for a small file of known size are all of it. */
  static byte[] readStart(FileIO files, String path, int length) {
    byte[] bytes = new byte[length];
    try (OpenFile file = files.open(path)) {
      file.read(0, bytes, 0, length);
    }
    return bytes;
  }
}
