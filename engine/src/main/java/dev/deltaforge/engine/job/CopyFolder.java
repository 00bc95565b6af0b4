package dev.deltaforge.engine.job;

import dev.deltaforge.protocol.LocalPaths;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.lang.ref.Cleaner;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The folder in which a machine keeps jobs' declared files and jars, with one subfolder for each
 * checksum. All of a user's processes share it, so a command need not fetch what the last one did.
 *
 * <p>Each checksum has two bytes of one lock file. Every process that uses the copy shares a lock
 * on the first, and the process that checks or writes the copy locks the second. The system
 * releases the locks of a process that dies. Thread-safe.
 */
final class CopyFolder {
  // Setting DELTAFORGE_FILES_DIR: where a machine keeps its copies of a job's files. By default,
  // the temporary folder.
  private static final String PARENT = "DELTAFORGE_FILES_DIR";

  private static final Logger LOG = LoggerFactory.getLogger(CopyFolder.class);
  private static final Duration KEPT_UNUSED = Duration.ofHours(1);
  private static final long POLL_MILLIS = 20;

  private static final Path PLACE =
      rootIn(Path.of(System.getenv().getOrDefault(PARENT, System.getProperty("java.io.tmpdir"))));

  private static volatile CopyFolder ofThisMachine;

  private final Path root;

  /** Never closed, because closing any channel of a file drops all the process's locks on it. */
  private final FileChannel locks;

  private final Cleaner cleaner = Cleaner.create();
  private final Map<String, Use> uses = new HashMap<>();

  private record Use(FileLock lock, int users) {}

  /** The sole right to check and to write a copy's folder. */
  record Turn(Path folder, FileLock lock) implements Closeable {
    @Override
    public void close() throws IOException {
      lock.release();
    }
  }

  CopyFolder(Path parent) throws IOException {
    root = rootIn(Files.createDirectories(parent));
    makeRoot();
    locks =
        FileChannel.open(
            root.resolve("locks"),
            StandardOpenOption.CREATE,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE);
  }

  static synchronized CopyFolder ofThisMachine() throws IOException {
    if (ofThisMachine == null) {
      ofThisMachine = new CopyFolder(PLACE.getParent());
    }
    return ofThisMachine;
  }

  /** Returns the folder, which need not exist yet. */
  static Path place() {
    return PLACE;
  }

  private static Path rootIn(Path parent) {
    String user = System.getProperty("user.name").replaceAll("\\W", "_");
    return LocalPaths.real(parent.toAbsolutePath()).resolve("deltaforge-files-" + user);
  }

  /** Keeps a checksum's folder while {@code user} is reachable, and waits for a turn at it. */
  Turn use(String hash, Object user) throws IOException {
    hold(hash);
    cleaner.register(user, () -> release(hash));
    makeRoot();
    Path folder = Files.createDirectories(root.resolve(hash));
    Files.setLastModifiedTime(folder, FileTime.from(Instant.now()));
    deleteUnused();
    return new Turn(folder, await(positionOf(hash) + 1, /* shared= */ false));
  }

  static void delete(Path folder) throws IOException {
    try (Stream<Path> paths = Files.walk(folder)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** Anyone can make a folder of this name among the temporary files, and could then edit it. */
  private void makeRoot() throws IOException {
    Files.createDirectories(
        root, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    Path ours = Files.createTempFile(root, "owner", null);
    try {
      if (!Files.getOwner(root, LinkOption.NOFOLLOW_LINKS).equals(Files.getOwner(ours))) {
        throw new IOException(
            "%s belongs to another user; choose another place with %s".formatted(root, PARENT));
      }
    } finally {
      Files.delete(ours);
    }
  }

  private synchronized void hold(String hash) throws IOException {
    Use use = uses.get(hash);
    uses.put(
        hash,
        use == null
            ? new Use(await(positionOf(hash), /* shared= */ true), 1)
            : new Use(use.lock, use.users + 1));
  }

  private synchronized void release(String hash) {
    Use use = uses.remove(hash);
    try {
      if (use.users > 1) {
        uses.put(hash, new Use(use.lock, use.users - 1));
      } else {
        use.lock.release();
      }
    } catch (IOException e) {
      LOG.debug("An unused copy stays until this process ends.", e);
    }
  }

  private synchronized void deleteUnused() {
    long oldest = Instant.now().minus(KEPT_UNUSED).toEpochMilli();
    try (Stream<Path> listing = Files.list(root)) {
      for (Path folder : listing.toList()) {
        String hash = folder.getFileName().toString();
        if (hash.matches("\\p{XDigit}{32}") && folder.toFile().lastModified() < oldest) {
          try (FileLock lock = tryLock(positionOf(hash), /* shared= */ false)) {
            if (lock != null) {
              delete(folder);
            }
          }
        }
      }
    } catch (IOException e) {
      LOG.debug("Unused copies stay until another job is loaded.", e);
    }
  }

  /** Polls, because an interrupt of a blocking {@code lock} would close the channel. */
  private FileLock await(long position, boolean shared) throws IOException {
    FileLock lock;
    while ((lock = tryLock(position, shared)) == null) {
      try {
        Thread.sleep(POLL_MILLIS);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException();
      }
    }
    return lock;
  }

  private FileLock tryLock(long position, boolean shared) throws IOException {
    try {
      return locks.tryLock(position, 1, shared);
    } catch (OverlappingFileLockException heldInThisProcess) {
      return null;
    }
  }

  private static long positionOf(String hash) {
    return 2 * Long.parseLong(hash.substring(0, 14), 16);
  }
}
