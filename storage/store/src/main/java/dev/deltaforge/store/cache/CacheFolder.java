package dev.deltaforge.store.cache;

import dev.deltaforge.errors.NoRoom;
import dev.deltaforge.store.io.Daemons;
import dev.deltaforge.zset.io.Descriptors;
import java.io.File;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A folder of copies, kept within a size by dropping those that were opened longest ago. The folder
 * is its own index, so there is nothing to recover after a crash. Thread-safe.
 *
 * <p>A changed record costs one read of kept input, but many lookups in derived state. And a crawl
 * of web pages reads far more kept input than a cache holds. So in a full cache, kept input beyond
 * a quarter goes before any derived file that is still in use.
 *
 * <p>Any number of processes may share the folder. A deleted copy takes room for as long as one of
 * them has it open, so each looks for those that the others have dropped.
 */
public final class CacheFolder {
  private static final Logger LOG = LoggerFactory.getLogger(CacheFolder.class);

  /** Starts the name of each copy of kept input. */
  static final String OF_INPUT = "input-";

  private static final int INPUT_SHARE = 4;

  /** A file that has not been opened for so long has probably been compacted away. */
  private static final Duration IN_USE_FOR = Duration.ofHours(1);

  private static final String SUFFIX = ".copy";
  private static final Set<PosixFilePermission> PRIVATE =
      PosixFilePermissions.fromString("rwx------");
  private static final int MAX_OPEN = Descriptors.share(8, 2048);

  /** The cache leaves this much free for the shuffle and the store, or a tenth of a small disk. */
  private static final long DISK_RESERVE_BYTES = 4L << 30;

  /** Ext4 has an inode for each 16 KiB, so copies take a quarter of them at most. */
  private static final long ROOM_PER_COPY = 64 << 10;

  private static final long COPIES_OF_A_SMALL_CACHE = 1024;
  private static final long BLOCK_BYTES = 4096;
  private static final int SLACK_SHARE = 16;
  private static final Executor IN_A_SECOND =
      CompletableFuture.delayedExecutor(
          1, TimeUnit.SECONDS, Daemons.patient(Daemons.pool("deltaforge-cache", 1)));

  private final Path folder;
  private final long capacityBytes;

  /** The room that a trim leaves, and so how much is written before the next. */
  private volatile long slackBytes;

  private final AtomicLong bytesSinceTrim;
  private final AtomicBoolean warned = new AtomicBoolean();
  private final Map<String, CachedCopy> open = new LinkedHashMap<>(16, 0.75f, true);

  /** Whether anybody can guess the folder's name, and may have made it first. */
  private final boolean mustBeOwn;

  private UserPrincipal user;
  private boolean isWatching;

  /** How many copies may be opened before the next trim. */
  private final AtomicLong copiesUntilTrim = new AtomicLong();

  public CacheFolder(Path folder, long capacityBytes) {
    this(folder, capacityBytes, false);
  }

  CacheFolder(Path folder, long capacityBytes, boolean mustBeOwn) {
    this.mustBeOwn = mustBeOwn;
    this.folder = folder;
    this.capacityBytes = capacityBytes;
    slackBytes = capacityBytes / SLACK_SHARE;
    bytesSinceTrim = new AtomicLong(slackBytes);
  }

  long capacityBytes() {
    return capacityBytes;
  }

  /** Returns the copy of that name, which may be empty. */
  CachedCopy copy(String name) throws IOException {
    try {
      return opened(name + SUFFIX);
    } catch (IOException e) {
      if (!NoRoom.explains(e)) {
        throw e;
      }
      // An empty file needs only an inode, and Java cannot ask how many of those are left.
      List<Held> copies = oldestFirst();
      trim(copies, copies.size() / 2);
      return opened(name + SUFFIX);
    }
  }

  private synchronized CachedCopy opened(String file) throws IOException {
    Path path = folder.resolve(file);
    CachedCopy copy = open.get(file);
    if (copy == null || !copy.isOpen() || copy.isDeleted()) {
      close(file);
      Files.createDirectories(folder);
      if (mustBeOwn) {
        makePrivate();
      }
      copy = new CachedCopy(path);
      open.put(file, copy);
      copiesUntilTrim.decrementAndGet();
      if (!isWatching) {
        watchWhileAnyIsOpen();
      }
      if (open.size() > MAX_OPEN) {
        close(open.keySet().iterator().next());
      }
    }
    Files.setLastModifiedTime(path, FileTime.from(Instant.now()));
    return copy;
  }

  private synchronized void watchWhileAnyIsOpen() {
    isWatching = !open.isEmpty();
    if (isWatching) {
      IN_A_SECOND.execute(
          () -> {
            try {
              closeDeleted();
            } catch (IOException e) {
              warnOnce(e);
            } finally {
              watchWhileAnyIsOpen();
            }
          });
    }
  }

  private void closeDeleted() throws IOException {
    List<CachedCopy> copies;
    synchronized (this) {
      open.values().removeIf(copy -> !copy.isOpen());
      copies = List.copyOf(open.values());
    }
    for (CachedCopy copy : copies) {
      if (copy.isDeleted()) {
        copy.close();
      }
    }
  }

  private void makePrivate() throws IOException {
    if (user == null) {
      // The user may have no name, as in a container.
      Path probe = Files.createTempFile("deltaforge-", null);
      user = Files.getOwner(probe);
      Files.delete(probe);
    }
    var found = Files.readAttributes(folder, PosixFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
    if (!found.owner().equals(user) || !Files.getOwner(folder).equals(user)) {
      throw new IOException("it belongs to another user. Set DELTAFORGE_CACHE_DIR");
    } else if (!found.permissions().equals(PRIVATE)) {
      Files.setPosixFilePermissions(folder, PRIVATE);
    }
  }

  /** Returns about how much the copy of that name holds. */
  long heldBytes(String name) {
    try {
      return CachedCopy.heldBytes(folder.resolve(name + SUFFIX));
    } catch (IOException e) {
      return 0;
    }
  }

  /** Makes room for a page, and puts it in {@code copy}. */
  void put(CachedCopy copy, long page, byte[] bytes, int offset, int length) throws IOException {
    long room = Math.max(length, BLOCK_BYTES);
    if ((bytesSinceTrim.addAndGet(room) > slackBytes && bytesSinceTrim.getAndSet(room) > slackBytes)
        || (copiesUntilTrim.get() < 0
            && copiesUntilTrim.getAndSet(mostCopies() / SLACK_SHARE) < 0)) {
      trim();
    }
    copy.put(page, bytes, offset, length);
  }

  /** Drops copies if the disk's reserve is being used. */
  void shrinkIfDiskIsFull() {
    try {
      if (spareBytes() < 0) {
        trim();
      }
    } catch (IOException e) {
      warnOnce(e);
    }
  }

  /** Forgets all that is kept under that name. */
  void drop(String name) {
    try {
      delete(name + SUFFIX);
    } catch (IOException e) {
      warnOnce(e);
    }
  }

  /** Notes a failure of the local disk, which costs time and nothing else. */
  void warnOnce(IOException failure) {
    if (!(failure instanceof ClosedChannelException) && !warned.getAndSet(true)) {
      LOG.warn(
          "Cannot use the cache in {}, and will read from the store: {}",
          folder,
          failure.toString());
    }
  }

  /** Returns how much of the disk is free beyond the reserve. */
  private long spareBytes() {
    File disk = folder.toFile();
    return disk.getUsableSpace() - Math.min(DISK_RESERVE_BYTES, disk.getTotalSpace() / 10);
  }

  private long mostCopies() {
    long forTheSize = Math.max(COPIES_OF_A_SMALL_CACHE, capacityBytes / ROOM_PER_COPY);
    return Math.min(forTheSize, folder.toFile().getTotalSpace() / ROOM_PER_COPY);
  }

  private List<Held> oldestFirst() throws IOException {
    List<Held> copies = new ArrayList<>();
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(folder, "*" + SUFFIX)) {
      for (Path path : paths) {
        try {
          String file = path.getFileName().toString();
          long bytes = Math.max(BLOCK_BYTES, CachedCopy.heldBytes(path));
          copies.add(new Held(file, bytes, Files.getLastModifiedTime(path)));
        } catch (NoSuchFileException e) {
          LOG.debug("{} was dropped meanwhile", path);
        }
      }
    } catch (DirectoryIteratorException e) {
      throw e.getCause();
    }
    copies.sort(Comparator.comparing(Held::used));
    return copies;
  }

  private void trim() throws IOException {
    trim(oldestFirst(), Long.MAX_VALUE);
  }

  private void trim(List<Held> copies, long mostToKeep) throws IOException {
    closeDeleted();
    slackBytes = Math.min(capacityBytes, folder.toFile().getTotalSpace()) / SLACK_SHARE;
    long most = mostCopies();
    copiesUntilTrim.set(most / SLACK_SHARE);
    long surplus = copies.size() - Math.min(mostToKeep, most - most / SLACK_SHARE);
    long held = copies.stream().mapToLong(Held::bytes).sum();
    long limit = Math.min(capacityBytes, held + spareBytes()) - slackBytes;
    Iterator<Held> next = inOrderOfEviction(copies);
    for (; next.hasNext() && (held > limit || surplus > 0); surplus--) {
      Held copy = next.next();
      delete(copy.file);
      held -= copy.bytes;
    }
  }

  private Iterator<Held> inOrderOfEviction(List<Held> oldestFirst) {
    FileTime inUseSince = FileTime.from(Instant.now().minus(IN_USE_FOR));
    long inputBytes = oldestFirst.stream().filter(Held::isOfInput).mapToLong(Held::bytes).sum();
    Set<Held> order = new LinkedHashSet<>();
    for (Held copy : oldestFirst) {
      if (copy.used.compareTo(inUseSince) < 0
          || (copy.isOfInput() && inputBytes > capacityBytes / INPUT_SHARE)) {
        order.add(copy);
        inputBytes -= copy.isOfInput() ? copy.bytes : 0;
      }
    }
    order.addAll(oldestFirst);
    return order.iterator();
  }

  private record Held(String file, long bytes, FileTime used) {
    boolean isOfInput() {
      return file.startsWith(OF_INPUT);
    }
  }

  private synchronized void delete(String file) throws IOException {
    close(file);
    Files.deleteIfExists(folder.resolve(file));
  }

  private void close(String file) throws IOException {
    CachedCopy copy = open.remove(file);
    if (copy != null) {
      copy.close();
    }
  }
}
