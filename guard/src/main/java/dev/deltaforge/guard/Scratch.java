package dev.deltaforge.guard;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.Cleaner;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Comparator;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** A temporary folder that is made on first use, and deleted once unreachable or at exit. */
public final class Scratch {
  private static final String PREFIX = "deltaforge-scratch-";
  private static final int MOST_CANARIES = 64;

  /** A walk of the folder is followed by a pause of so many times its length. */
  private static final int PAUSE_PER_WALK = 100;

  final ExpectedFiles expected = new ExpectedFiles();

  /**
   * A file beside the folder, of which the job knows nothing. It is older than all in the folder,
   * so a cleaner takes it first.
   */
  private volatile Path canary;

  private volatile Path folder;
  private volatile long nextWalkNanos = System.nanoTime();

  public synchronized Path folder() {
    if (folder == null) {
      try {
        Path top = Files.createTempDirectory(PREFIX).toRealPath();
        Removal.register(this, top);
        Path files = top.resolve("files");
        canary = createBehindCanary(files);
        folder = files;
      } catch (IOException e) {
        throw new DeltaForgeException(
            ErrorCode.UNAVAILABLE, "Cannot make the job's scratch folder: " + e, e);
      }
      expected.expectToStay(folder);
    }
    return folder;
  }

  /** Returns a file that is listed before the folder, whether lists go by age or by a hash. */
  private static Path createBehindCanary(Path folder) throws IOException {
    Path top = folder.getParent();
    Path oldest = Files.createFile(top.resolve("canary"));
    Files.createDirectory(folder);
    for (int n = 1; n < MOST_CANARIES; n++) {
      try (Stream<Path> entries = Files.list(top)) {
        Path first = entries.findFirst().orElse(oldest);
        if (!first.equals(folder)) {
          return first;
        }
      }
      Files.createFile(top.resolve("canary" + n));
    }
    return oldest;
  }

  void ageCanaryIfDue() {
    if (expected.hasUnseenCode() && System.nanoTime() - nextWalkNanos >= 0) {
      ageCanary();
    }
  }

  /** Keeps the canary as old as the oldest file, since unpacked files come with their own dates. */
  void ageCanary() {
    if (folder == null || !expected.hasUnseenCode()) {
      return;
    }
    long start = System.nanoTime();
    try {
      Files.walkFileTree(
          folder,
          new SimpleFileVisitor<>() {
            private FileTime oldest = Files.getLastModifiedTime(canary);

            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes)
                throws IOException {
              if (attributes.lastModifiedTime().compareTo(oldest) < 0) {
                oldest = attributes.lastModifiedTime();
                Files.setLastModifiedTime(canary, oldest);
              }
              return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path file, IOException removedMeanwhile) {
              return FileVisitResult.CONTINUE;
            }
          });
    } catch (IOException ignored) {
      // A lost canary speaks for itself, and after any other failure the next walk tries again.
    }
    long end = System.nanoTime();
    nextWalkNanos = end + PAUSE_PER_WALK * (end - start);
  }

  /** Returns whether a cleaner has been at the folder. */
  boolean wasCleaned() {
    return folder != null && !Files.exists(canary);
  }

  boolean contains(Path path) {
    return folder != null && path.startsWith(folder);
  }

  /** Expects all that is there now to stay, until the job itself removes it. */
  void expectContents() {
    if (folder != null) {
      expected.expectToStay(folder);
    }
  }

  /** Tells by its name alone whether a file may be in any job's scratch folder. */
  static boolean mayContain(Object file) {
    return String.valueOf(file).contains(PREFIX);
  }

  /** Returns why no folder can be made now, if that is so. */
  Optional<String> problemWithNewFolder() {
    try {
      if (expected.contains(folder)) {
        // Beside the folder, so that no listing of the job's shows it.
        Files.delete(Files.createTempDirectory(folder.getParent(), "deltaforge-probe-"));
      }
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of(e.toString());
    }
  }

  /** Starts its threads only in a process that has a scratch folder. */
  private static final class Removal {
    private static final Cleaner CLEANER = Cleaner.create();
    private static final Set<Path> FOLDERS = ConcurrentHashMap.newKeySet();

    static {
      Thread atExit = new Thread(() -> FOLDERS.forEach(Removal::delete));
      atExit.setContextClassLoader(null);
      Runtime.getRuntime().addShutdownHook(atExit);
    }

    static void register(Scratch owner, Path folder) {
      FOLDERS.add(folder);
      CLEANER.register(owner, () -> delete(folder));
    }

    private static void delete(Path folder) {
      try (Stream<Path> paths = Files.walk(folder)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.deleteIfExists(path);
        }
      } catch (IOException | UncheckedIOException ignored) {
        // What is left lies among the system's temporary files.
      }
      FOLDERS.remove(folder);
    }
  }
}
