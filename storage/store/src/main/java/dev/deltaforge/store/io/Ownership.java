package dev.deltaforge.store.io;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Keeps a local store's folders its own. Thread-safe.
 *
 * <p>A copy of a store shares whatever lies behind a link or on another volume, and each would then
 * clean up the other's files. No mark can tell a store from a clone of its volume. So a store is
 * changed only if all the folders that it makes are real folders on one file system.
 *
 * <p>What root makes in the store of another user is given to that user, whose server could
 * otherwise never write there again. And where a group may only read, no umask lets it write.
 */
final class Ownership {
  /** The top folders, and how many levels of folders the store makes in each. */
  private static final Map<String, Integer> LEVELS =
      Map.of(
          Folders.LOGS,
          2,
          Folders.INPUT,
          1,
          Folders.STATE,
          1,
          Folders.UPLOADS,
          1,
          Folders.IDS,
          1,
          Folders.JOBS,
          1);

  private static final int OTHERS_WRITE = 022;
  private static final Path MOUNTS = Path.of("/proc/self/mountinfo");
  private static final Pattern OCTAL = Pattern.compile("\\\\([0-7]{3})");
  private static final boolean IS_ROOT = "root".equals(System.getProperty("user.name"));

  private final Path root;

  /** The user and group to give new files to, which may be none. Null until the first change. */
  private volatile Map<String, Object> heir;

  private volatile boolean isReadByGroup;

  Ownership(Path root) {
    this.root = root;
  }

  /** Must come before each change. Throws if another store may share one of the folders. */
  void claim() {
    if (heir != null) {
      return;
    }
    noteMode();
    Path logs = root.resolve(Folders.LOGS);
    // Any folder can be a storage, as for an export.
    if (!Files.exists(logs.resolve("charter"))) {
      heir = Map.of();
      return;
    }
    requireOwnFolders();
    try {
      Map<String, Object> ids = IS_ROOT ? Files.readAttributes(logs, "unix:uid,gid") : Map.of();
      heir = ids.getOrDefault("uid", 0).equals(0) ? Map.of() : ids;
    } catch (IOException e) {
      throw LocalFiles.failure("look at", root, e);
    }
  }

  /** Looks again whether the store is shared with a group. */
  void noteMode() {
    try {
      isReadByGroup = (modeOf(root) & 07777) == (LocalModes.SET_GID | Privacy.READABLE);
    } catch (IOException | UnsupportedOperationException notThereYet) {
      isReadByGroup = false;
    }
  }

  private static int modeOf(Path path) throws IOException {
    return (int) Files.getAttribute(path, "unix:mode");
  }

  /** Throws unless the store's folders that exist are real, and on the store's volume. */
  void requireOwnFolders() {
    try {
      Object device = Files.getAttribute(root, "unix:dev");
      for (Map.Entry<String, Integer> top : LEVELS.entrySet()) {
        requireOwn(root.resolve(top.getKey()), top.getValue(), device);
      }
      requireNoMounts();
    } catch (IOException e) {
      throw LocalFiles.failure("look at", root, e);
    }
  }

  /** A bind mount from the store's own file system has its device, and only Linux lists those. */
  private void requireNoMounts() throws IOException {
    if (Files.isReadable(MOUNTS)) {
      String table = new String(Files.readAllBytes(MOUNTS), UTF_8);
      Optional<String> mounted = mountIn(root.toRealPath().toString(), table);
      if (mounted.isPresent()) {
        throw refusal(root.resolve(mounted.get()), "is a mount");
      }
    }
  }

  /** Returns a path in the store's own folders that a table of mounts lists. */
  static Optional<String> mountIn(String root, String mountinfo) {
    String prefix = root.endsWith("/") ? root : root + "/";
    return mountinfo
        .lines()
        .flatMap(line -> Stream.of(line.split(" ", -1)).skip(4).limit(1))
        .map(point -> OCTAL.matcher(point).replaceAll(Ownership::unescaped))
        .filter(point -> point.startsWith(prefix))
        .map(point -> point.substring(prefix.length()))
        .filter(path -> LEVELS.containsKey(path.split("/", -1)[0]))
        .findFirst();
  }

  private static String unescaped(MatchResult octal) {
    return Matcher.quoteReplacement(Character.toString(Integer.parseInt(octal.group(1), 8)));
  }

  private static void requireOwn(Path path, int levelsBelow, Object device) throws IOException {
    Map<String, Object> found;
    try {
      found = Files.readAttributes(path, "unix:isSymbolicLink,isDirectory,dev", NOFOLLOW_LINKS);
    } catch (NoSuchFileException cleanedUp) {
      return;
    }
    if (found.get("isSymbolicLink").equals(true)) {
      throw refusal(path, "is a link");
    }
    if (found.get("isDirectory").equals(true) && !found.get("dev").equals(device)) {
      throw refusal(path, "is on another file system than its store");
    }
    String[] names = levelsBelow > 0 ? path.toFile().list() : null;
    for (String name : names == null ? new String[0] : names) {
      requireOwn(path.resolve(name), levelsBelow - 1, device);
    }
  }

  private static DeltaForgeException refusal(Path folder, String problem) {
    return new DeltaForgeException(
        ErrorCode.BAD_USAGE,
        """
        %s %s. Another store could share that folder, so nothing was changed. Such a store can \
        still be read. To write to it, move the folder back into the store's directory, or go on \
        with a copy that `backup` or `cp -aL` makes."""
            .formatted(folder, problem));
  }

  /** Undoes a wide umask for a new file or folder, if a group may only read the store. */
  void closeToGroup(Path made) throws IOException {
    if (isReadByGroup
        && !made.startsWith(root.resolve(Folders.INBOX))
        && (modeOf(made) & OTHERS_WRITE) != 0) {
      Files.setAttribute(made, "unix:mode", modeOf(made) & 07777 & ~OTHERS_WRITE);
    }
  }

  /** Gives a new file or folder to the store's user, if this process is root, and to no group. */
  void bequeath(Path made) throws IOException {
    closeToGroup(made);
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
}
