package dev.deltaforge.guard;

import java.io.File;
import java.nio.file.Path;

/**
 * Spares the store's own calls of the file system a walk of the stack. A path is recognized by its
 * identity, so an equal path that a job has made is guarded like any other.
 */
public final class OwnPaths {
  private static final ThreadLocal<Path> LATEST = new ThreadLocal<>();

  private OwnPaths() {}

  /** Says that this thread is about to use the path, and that no job will get hold of it. */
  public static Path mark(Path path) {
    LATEST.set(path);
    return path;
  }

  /** Takes a {@link Path}, or the {@link File} or name that the JDK has made of one. */
  @SuppressWarnings("ReferenceEquality")
  static boolean isMarked(Object file) {
    Path own = LATEST.get();
    if (own == null || file instanceof Path) {
      return own != null && file == own;
    }
    return (file instanceof File named ? named.getPath() : file) == own.toString();
  }
}
