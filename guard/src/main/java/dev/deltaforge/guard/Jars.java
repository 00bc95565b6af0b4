package dev.deltaforge.guard;

import java.nio.file.Path;
import java.util.List;

/** The jars of the guarded code, which it may read as files. Thread-safe. */
public interface Jars {
  Jars NONE = new Jars() {};

  /** Returns the code's class path. A jar need not exist until it is {@linkplain #open opened}. */
  default List<Path> paths() {
    return List.of();
  }

  /** Returns whether the path is that of a jar, and if so readies it for the code to read. */
  default boolean open(Path path) {
    return false;
  }

  /** Hears that the code asks a {@link Package} what its jar's manifest says. */
  default void noteUseOfManifest() {}
}
