package dev.deltaforge.engine.job;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.Usage;
import dev.deltaforge.protocol.LocalPaths;
import dev.deltaforge.zset.io.FileIO;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * A declared file or folder, unpacked in this machine's {@link CopyFolder}. The copy stays there at
 * least while this object is reachable. A copy that is found there is checked, and not fetched.
 */
public final class LocalCopy implements BundleFile.Content {
  /** A job may ask for a file's time, and must get the same one on every machine. */
  static final FileTime MODIFIED = FileTime.from(Instant.parse("2000-01-01T00:00:00Z"));

  private static final int LOOKS_PER_SECOND = 200;

  private final BundleFile stored;
  private final Path path;
  private final List<Path> entries;
  private volatile long nextLookNanos = System.nanoTime();

  private interface Source {
    Path unpackInto(Path folder) throws IOException;
  }

  private LocalCopy(BundleFile stored, Source source) {
    this.stored = stored;
    try (CopyFolder.Turn turn = CopyFolder.ofThisMachine().use(stored.hash(), this)) {
      Optional<Path> found = onlyChildOf(turn.folder()).filter(this::matches);
      path = found.isPresent() ? found.get() : source.unpackInto(turn.folder());
      try (Stream<Path> walk = Files.walk(path)) {
        entries = walk.toList();
      }
      for (Path entry : entries) {
        Files.setLastModifiedTime(entry, MODIFIED);
      }
    } catch (IOException e) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          "Cannot copy the job's file '%s' to this machine: %s.".formatted(stored.name(), e),
          e);
    }
  }

  /** Returns copies of a bundle's files, by name. */
  public static Map<String, LocalCopy> fetch(Bundle bundle, FileIO files) {
    Map<String, LocalCopy> copies = new TreeMap<>();
    bundle.files().forEach((name, path) -> copies.put(name, fetch(BundleFile.at(path), files)));
    return copies;
  }

  private static LocalCopy fetch(BundleFile stored, FileIO files) {
    return new LocalCopy(stored, folder -> stored.read(files, in -> unpack(in, folder)));
  }

  /** Returns a copy of a user's file or folder as it is now, which is not in any store yet. */
  public static LocalCopy snapshot(String name, Path given) {
    if (given.toString().isEmpty()) {
      // An unset variable of the shell must not deploy the current folder.
      throw new DeltaForgeException(ErrorCode.BAD_USAGE, "--file %s needs a path.".formatted(name));
    }
    Path source = LocalPaths.absolute(given);
    try {
      Usage.require(
          Files.exists(source) && source.getParent() != null,
          "There is no file or folder at %s, for --file %s.".formatted(source, name));
      BundleFile stored = BundleFile.of(name, out -> FileArchive.pack(source, out));
      LocalCopy copy = new LocalCopy(stored, folder -> copy(source, folder));
      if (!copy.matches(copy.path)) {
        throw new IOException("it changed while it was read");
      }
      return copy;
    } catch (IOException e) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE, "Cannot read %s, for --file %s: %s.".formatted(source, name, e), e);
    }
  }

  public BundleFile stored() {
    return stored;
  }

  /** Returns the copy, which has the file name of the original. */
  public Path path() {
    return path;
  }

  @Override
  public void writeTo(OutputStream out) throws IOException {
    FileArchive.pack(path, out);
  }

  /**
   * Returns false if an entry was deleted or edited, as by a cleaner of temporary files. Every task
   * asks, so a large folder is looked at only once in a while.
   */
  boolean seemsWhole() {
    if (System.nanoTime() - nextLookNanos < 0) {
      return true;
    }
    nextLookNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(entries.size() / LOOKS_PER_SECOND);
    return entries.stream().allMatch(it -> it.toFile().lastModified() == MODIFIED.toMillis());
  }

  private boolean matches(Path copy) {
    try {
      return BundleFile.of("", out -> FileArchive.pack(copy, out)).hash().equals(stored.hash());
    } catch (IOException unreadable) {
      return false;
    }
  }

  private static Path copy(Path source, Path folder) throws IOException {
    try (FileChannel archive =
        FileChannel.open(
            Files.createTempFile(folder, "archive", null),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE)) {
      FileArchive.pack(source, Channels.newOutputStream(archive));
      return unpack(Channels.newInputStream(archive.position(0)), folder);
    }
  }

  private static Path unpack(InputStream in, Path folder) throws IOException {
    CopyFolder.delete(folder);
    FileArchive.unpack(in, Files.createDirectory(folder));
    return onlyChildOf(folder).orElseThrow(() -> new IOException("the archive has no top entry"));
  }

  private static Optional<Path> onlyChildOf(Path folder) throws IOException {
    try (Stream<Path> listing = Files.list(folder)) {
      List<Path> children = listing.toList();
      return children.size() == 1 ? Optional.of(children.get(0)) : Optional.empty();
    }
  }
}
