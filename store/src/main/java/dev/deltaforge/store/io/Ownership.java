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
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Keeps a local store's folders its own. Thread-safe.
 *
 * <p>A top folder may be a link, which a plain copy of the store then shares, and each would clean
 * up the other's files. So the folder behind a link is marked with the inode of its store's
 * directory, which a rename keeps and a copy does not, and with its path. Another store changes
 * nothing, unless the operator says that the marked one is gone. Nor does a store whose logs are
 * behind the folder's {@link LogMark}s.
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

  /** The operator's word that the linked folders are now this store's. */
  private static final String TAKE_OVER = "take-over-links";

  private static final Pattern MARK =
      Pattern.compile(
          "(?:(-?[0-9]+)(?::([0-9]+)(?::(-?[0-9]+)((?::[0-9a-f]{16})*))?)? )?(/.*)",
          Pattern.DOTALL);
  private static final int OTHER_PATHS = 4;
  private static final long LINK_MADE_WITHIN_MILLIS = 100;

  private static final boolean IS_ROOT = "root".equals(System.getProperty("user.name"));

  private final Path root;

  /** The user and group to give new files to, which may be none. Null until the first change. */
  private volatile Map<String, Object> heir;

  /** Those of all linked folders. Empty until the store is claimed. */
  private volatile List<LogMark> logMarks = List.of();

  private volatile boolean isClaimed;

  /**
   * The numbers are null in the mark of an earlier build.
   *
   * @param linked when the store's link to the folder last changed, in microseconds
   * @param device that of the store's directory, which a reboot may change
   * @param otherPaths hashes of the last few other paths by which the store was reached
   */
  private record Owner(Long inode, Long linked, Long device, List<String> otherPaths, Path path) {
    Owner after(Owner earlier) {
      List<String> others =
          Stream.concat(Stream.of(hashOf(earlier.path)), earlier.otherPaths.stream())
              .filter(other -> !other.equals(hashOf(path)))
              .limit(OTHER_PATHS)
              .toList();
      return new Owner(inode, linked, device, others, path);
    }

    boolean wasAt(Path other) {
      return path.equals(other) || otherPaths.contains(hashOf(other));
    }

    private static String hashOf(Path path) {
      UUID hash = UUID.nameUUIDFromBytes(path.toString().getBytes(UTF_8));
      return HexFormat.of().toHexDigits(hash.getLeastSignificantBits());
    }
  }

  Ownership(Path root) {
    this.root = root;
  }

  /** Must come before each change. Throws if a top folder is another store's. */
  void claim() {
    if (isClaimed) {
      refuseIfBehind(logMarks);
      return;
    }
    Path logs = root.resolve(Folders.LOGS);
    // Any folder can be a storage, as for an export.
    if (!Files.exists(logs.resolve("charter"))) {
      heir = Map.of();
      isClaimed = true;
      return;
    }
    try {
      List<String> linked =
          CLEANED.stream()
              .filter(top -> Files.isSymbolicLink(root.resolve(top)))
              .filter(top -> Files.isDirectory(root.resolve(top)))
              .toList();
      // Read before the marks, since a process that has taken over deletes it after them.
      boolean takesOver = !linked.isEmpty() && Files.exists(root.resolve(TAKE_OVER));
      for (String top : linked) {
        refuseIfAnothers(top, self(top), takesOver);
      }
      List<LogMark> marks =
          linked.stream()
              .filter(top -> !top.equals(Folders.LOGS))
              .flatMap(
                  top ->
                      LogMark.LOGS.stream()
                          .map(log -> new LogMark(root.resolve(top), logs.resolve(log))))
              .toList();
      refuseIfBehind(takesOver ? List.of() : marks);
      Map<String, Object> ids = IS_ROOT ? Files.readAttributes(logs, "unix:uid,gid") : Map.of();
      heir = ids.getOrDefault("uid", 0).equals(0) ? Map.of() : ids;
      boolean isMarked = true;
      for (LogMark mark : marks) {
        isMarked &= mark.renew(this);
      }
      for (String top : linked) {
        // The paths of a store that is given up would let it pass for this one.
        Optional<Owner> earlier = takesOver ? Optional.empty() : ownerOf(root.resolve(top));
        Owner self = self(top);
        isMarked &= mark(top, earlier.map(self::after).orElse(self));
      }
      if (takesOver && isMarked) {
        Files.deleteIfExists(root.resolve(TAKE_OVER));
      }
      logMarks = isMarked || !takesOver ? marks : List.of();
      isClaimed = true;
    } catch (IOException e) {
      throw LocalFiles.failure("look at", root, e);
    }
  }

  /** Must follow the durable making of a file or folder, which may be an entry of a log. */
  void made(Path path) {
    for (LogMark mark : logMarks) {
      if (path.startsWith(mark.log())) {
        mark.renew(this);
      }
    }
  }

  private void refuseIfBehind(List<LogMark> marks) {
    for (LogMark mark : marks) {
      try {
        if (mark.isAhead()) {
          throw new DeltaForgeException(
              ErrorCode.BAD_USAGE,
              """
              %s is a link to a folder whose store has entries in logs/%s that this one lacks, so nothing was \
              changed. This seems to be a clone of that store's volume, or a disk that was rolled \
              back. Copy a store with `backup` or `cp -aL`. If no other store needs that folder, \
              run `touch %s` and repeat."""
                  .formatted(mark.folder(), mark.log().getFileName(), root.resolve(TAKE_OVER)));
        }
      } catch (IOException e) {
        throw LocalFiles.failure("look at", mark.folder(), e);
      }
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

  private Owner self(String top) throws IOException {
    var linked = (FileTime) Files.getAttribute(root.resolve(top), "unix:ctime", NOFOLLOW_LINKS);
    return new Owner(
        (Long) Files.getAttribute(root, "unix:ino"),
        linked.to(TimeUnit.MICROSECONDS),
        (Long) Files.getAttribute(root, "unix:dev"),
        List.of(),
        root.toRealPath());
  }

  /**
   * The roots of all volumes have the same inode. So a store is also a copy if its link seems new,
   * and its logs cannot show that they are not. Either alone may follow from a new link, or from
   * {@code chmod -R}.
   */
  private boolean isCopyOf(Owner owner, Owner self) throws IOException {
    // Logs behind a link are shared with a copy, and so tell nothing.
    Path logs = root.resolve(Folders.LOGS);
    return !owner.inode.equals(self.inode)
        || isOnAnotherVolume(owner, self)
        || (!self.linked.equals(owner.linked)
            && (Files.isSymbolicLink(logs) || !new OriginalMark(logs, this).isOriginal()));
  }

  /** As a clone is. A rename keeps the device, and a reboot keeps the paths. */
  private boolean isOnAnotherVolume(Owner owner, Owner self) throws IOException {
    return owner.device != null
        && !owner.device.equals(self.device)
        && !owner.wasAt(self.path)
        && !(Files.exists(owner.path) && Files.isSameFile(owner.path, root));
  }

  private void refuseIfAnothers(String top, Owner self, boolean takesOver) throws IOException {
    Path link = root.resolve(top);
    Optional<Owner> owner = ownerOf(link);
    Optional<Path> other = owner.map(Owner::path);
    if (other.isPresent()
        && Files.exists(other.get().resolve(top))
        && !Files.isSameFile(other.get(), root)
        && Files.isSameFile(other.get().resolve(top), link)) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          """
          %s is a link to a folder of the store %s, so nothing was changed. Copy that store with \
          `backup` or `cp -aL`. If it is given up, delete its link and run `touch %s`. This one \
          will then delete its files."""
              .formatted(link, other.get(), root.resolve(TAKE_OVER)));
    }
    Optional<Long> inode = owner.map(Owner::inode);
    // Without extended attributes, the folder of derived files never gets a mark.
    boolean isCopy =
        inode.isPresent()
            ? isCopyOf(owner.get(), self)
            : !top.equals(Folders.STATE) && seemsCopied(link);
    if (!takesOver && isCopy) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          """
          %s is a link, and this store seems to be a copy that shares that folder with its \
          original%s, so nothing was changed. Copy a store with `backup` or `cp -aL`. If no other \
          store needs that folder, as after a move to another disk or a chown, run `touch %s` and repeat."""
              .formatted(
                  link,
                  other.map(" (last seen at %s)"::formatted).orElse(""),
                  root.resolve(TAKE_OVER)));
    }
  }

  /** All there is to go by before the first mark: a copy of a link is given the original's time. */
  private static boolean seemsCopied(Path link) throws IOException {
    Map<String, Object> times =
        Files.readAttributes(link, "unix:ctime,lastModifiedTime", NOFOLLOW_LINKS);
    return ((FileTime) times.get("ctime")).toMillis()
        > ((FileTime) times.get("lastModifiedTime")).toMillis() + LINK_MADE_WITHIN_MILLIS;
  }

  private static Optional<Owner> ownerOf(Path folder) throws IOException {
    byte[] mark;
    try {
      mark = (byte[]) Files.getAttribute(folder, ATTRIBUTE);
    } catch (IOException | IllegalArgumentException | UnsupportedOperationException none) {
      mark = Files.exists(folder.resolve(FILE)) ? Files.readAllBytes(folder.resolve(FILE)) : null;
    }
    Matcher parts = MARK.matcher(mark == null ? "" : new String(mark, UTF_8));
    try {
      return parts.matches()
          ? Optional.of(
              new Owner(
                  parts.group(1) == null ? null : Long.valueOf(parts.group(1)),
                  parts.group(2) == null ? null : Long.valueOf(parts.group(2)),
                  parts.group(3) == null ? null : Long.valueOf(parts.group(3)),
                  Stream.ofNullable(parts.group(4))
                      .flatMap(hashes -> Arrays.stream(hashes.split(":")).skip(1))
                      .toList(),
                  Path.of(parts.group(5))))
          : Optional.empty();
    } catch (InvalidPathException | NumberFormatException torn) {
      return Optional.empty();
    }
  }

  /** Returns false if the mark could not be written. */
  private boolean mark(String top, Owner owner) throws IOException {
    Path folder = root.resolve(top);
    if (ownerOf(folder).equals(Optional.of(owner))) {
      return true;
    }
    StringBuilder text = new StringBuilder(owner.inode + ":" + owner.linked + ":" + owner.device);
    owner.otherPaths.forEach(hash -> text.append(':').append(hash));
    byte[] mark = (text + " " + owner.path).getBytes(UTF_8);
    try {
      try {
        Files.setAttribute(folder, ATTRIBUTE, mark);
      } catch (IOException | UnsupportedOperationException e) {
        // Derived files can be computed again, and their folder holds nothing but drafts.
        if (!top.equals(Folders.STATE)) {
          Files.write(folder.resolve(FILE), mark, CREATE, TRUNCATE_EXISTING, WRITE, NOFOLLOW_LINKS);
        }
      }
      return true;
    } catch (IOException e) {
      // Clean-up must work on a full disk, and the next process tries again.
      return false;
    }
  }
}
