package dev.deltaforge.engine.watch;

import java.io.File;
import java.io.IOException;
import java.lang.ref.Cleaner;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The native libraries of one load of a job. The JVM lets only one class loader have a library's
 * file, so every later load of a job gets a copy, and with it fresh native state. Thread-safe.
 */
public final class NativeLibraries {
  private static final Set<Path> TAKEN = ConcurrentHashMap.newKeySet();

  private final Map<Path, String> own = new HashMap<>();

  private static final class Copies {
    static final Cleaner CLEANER = Cleaner.create();
  }

  /** Returns the file to load for a name that {@code System.loadLibrary} was given, or null. */
  public String find(String name) {
    for (String folder :
        System.getProperty("java.library.path", "").split(File.pathSeparator, -1)) {
      File file = new File(folder.isEmpty() ? "." : folder, System.mapLibraryName(name));
      if (file.isFile()) {
        return fileFor(file.getAbsolutePath());
      }
    }
    return null;
  }

  /** Returns the file to load in place of this one. If it cannot tell, the JVM will say why. */
  synchronized String fileFor(String asked) {
    try {
      if (asked == null || !new File(asked).isAbsolute()) {
        return asked;
      }
      Path file = Path.of(asked).toRealPath();
      if (!own.containsKey(file)) {
        own.put(file, TAKEN.add(file) ? asked : copyOf(file));
      }
      return own.get(file);
    } catch (IOException e) {
      return asked;
    }
  }

  private String copyOf(Path file) throws IOException {
    File folder = Files.createTempDirectory("deltaforge-").toFile();
    File copy = new File(folder, file.getFileName().toString());
    folder.deleteOnExit();
    copy.deleteOnExit();
    Copies.CLEANER.register(
        this,
        () -> {
          var unused = copy.delete() && folder.delete();
        });
    return Files.copy(file, copy.toPath()).toString();
  }
}
