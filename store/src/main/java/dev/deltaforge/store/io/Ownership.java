package dev.deltaforge.store.io;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Keeps a local store's folders its own. Thread-safe.
 *
 * <p>A top folder may be a link, which a plain copy of the store then shares, and each would clean
 * up the other's files. So the folder behind a link is marked with its store's path, and another
 * store changes nothing while that one still links to it.
 *
 * <p>What root makes in the store of another user is given to that user, whose server could
 * otherwise never write there again.
 */
final class Ownership {
  private static final List<String> CLEANED =
      List.of(Folders.LOGS, Folders.INPUT, Folders.UPLOADS, Folders.IDS, Folders.STATE);
  private static final String ATTRIBUTE = "user:deltaforge.owner";

  /** Holds the mark where the file system has no extended attributes. */
  private static final String FILE = ".owner";

  private static final boolean IS_ROOT = "root".equals(System.getProperty("user.name"));

  private final Path root;

  /** The user and group to give new files to, which may be none. Null until the first change. */
  private volatile Map<String, Object> heir;

  Ownership(Path root) {
    this.root = root;
  }

  /** Must come before each change. Throws if a top folder is another store's. */
  void claim() {
    if (heir != null) {
      return;
    }
    Path logs = root.resolve(Folders.LOGS);
    // Any folder can be a storage, as for an export.
    if (!Files.exists(logs.resolve("charter"))) {
      heir = Map.of();
      return;
    }
    try {
      List<String> linked =
          CLEANED.stream()
              .filter(top -> Files.isSymbolicLink(root.resolve(top)))
              .filter(top -> Files.isDirectory(root.resolve(top)))
              .toList();
      for (String top : linked) {
        refuseIfAnothers(top);
      }
      for (String top : linked) {
        mark(top, root.toRealPath());
      }
      Map<String, Object> ids = IS_ROOT ? Files.readAttributes(logs, "unix:uid,gid") : Map.of();
      heir = ids.getOrDefault("uid", 0).equals(0) ? Map.of() : ids;
    } catch (IOException e) {
      throw LocalFiles.failure("look at", root, e);
    }
  }

  /** Gives a new file or folder to the store's user, if this process is root. */
  void bequeath(Path made) throws IOException {
    for (Map.Entry<String, Object> id : heir.entrySet()) {
      try {
        Files.setAttribute(made, "unix:" + id.getKey(), id.getValue(), NOFOLLOW_LINKS);
      } catch (FileSystemException e) {
        // A root that may not give files away, as in a container, is like any other user.
        if (!"Operation not permitted".equals(e.getReason())) {
          throw e;
        }
      }
    }
  }

  /** Returns whether root would put something into the store that is not its user's. */
  boolean isForeignToHeir(Path tree) {
    claim();
    if (heir.isEmpty()) {
      return false;
    }
    try (Stream<Path> all = Files.walk(tree)) {
      for (Path path : all.toList()) {
        if (!Files.getAttribute(path, "unix:uid", NOFOLLOW_LINKS).equals(heir.get("uid"))) {
          return true;
        }
      }
      return false;
    } catch (IOException | UncheckedIOException e) {
      return true;
    }
  }

  private void refuseIfAnothers(String top) throws IOException {
    Optional<Path> owner = ownerOf(root.resolve(top));
    if (owner.isPresent()
        && Files.exists(owner.get().resolve(top))
        && !Files.isSameFile(owner.get(), root)
        && Files.isSameFile(owner.get().resolve(top), root.resolve(top))) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          """
          %s is a link to a folder of the store %s, so nothing was changed. Copy that store with \
          `backup` or `cp -aL`. If it is given up, delete its link. This one will then delete its files."""
              .formatted(root.resolve(top), owner.get()));
    }
  }

  private static Optional<Path> ownerOf(Path folder) throws IOException {
    byte[] mark;
    try {
      mark = (byte[]) Files.getAttribute(folder, ATTRIBUTE);
    } catch (IOException | IllegalArgumentException | UnsupportedOperationException none) {
      mark = Files.exists(folder.resolve(FILE)) ? Files.readAllBytes(folder.resolve(FILE)) : null;
    }
    try {
      return Optional.ofNullable(mark)
          .map(it -> Path.of(new String(it, UTF_8)))
          .filter(Path::isAbsolute);
    } catch (InvalidPathException torn) {
      return Optional.empty();
    }
  }

  private void mark(String top, Path owner) throws IOException {
    Path folder = root.resolve(top);
    if (ownerOf(folder).equals(Optional.of(owner))) {
      return;
    }
    byte[] mark = owner.toString().getBytes(UTF_8);
    try {
      try {
        Files.setAttribute(folder, ATTRIBUTE, mark);
      } catch (IOException | UnsupportedOperationException e) {
        // Derived files can be computed again, and their folder holds nothing but drafts.
        if (!top.equals(Folders.STATE)) {
          Files.write(folder.resolve(FILE), mark, CREATE, TRUNCATE_EXISTING, WRITE, NOFOLLOW_LINKS);
        }
      }
    } catch (IOException e) {
      // Clean-up must work on a full disk, and the next process tries again.
    }
  }
}
