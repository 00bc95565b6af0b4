package dev.deltaforge.zset.io;

import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Creates and reads immutable files, by paths relative to a store. All that a task needs of the
 * storage. Thread-safe. Failures are {@code UNAVAILABLE}, except that to read what is not there is
 * a {@link dev.deltaforge.errors.DamagedFileException}.
 */
public interface FileIO {
  /** Starts a file that does not exist yet, under a prefix that has been prepared. */
  NewFile create(String path);

  /**
   * As {@link #create}, for a file that will be written later and begin with {@code start}. What
   * does not depend on its other bytes is done meanwhile, in the background. Returns nothing where
   * that gains nothing. To close the file unwritten leaves no trace, but a crash may.
   */
  default Optional<NewFile> createAhead(String path, byte[] start) {
    return Optional.empty();
  }

  /** Opens a finished file. */
  OpenFile open(String path);

  /**
   * Hints that the first {@code length} bytes of a finished file will soon be read. It neither
   * waits nor fails, and may do nothing.
   */
  default void prefetch(String path, int length) {}

  /**
   * If reads go through a cache, returns a live count of the calling thread's reads that missed it.
   */
  default Optional<LongSupplier> cacheMisses() {
    return Optional.empty();
  }

  /** Returns the size of the cache through which reads go, or 0. */
  default long cacheBytes() {
    return 0;
  }
}
