package dev.deltaforge.store.io;

import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.zset.io.FileIO;
import dev.deltaforge.zset.io.NewFile;
import dev.deltaforge.zset.io.OpenFile;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies folders whose files only ever grow or go, so that a file of the same size is the same.
 * Names that start with a dot are not copied.
 *
 * <p>In a bucket, a late delete could take a file that a later restore needs. So a data file is
 * deleted there only to be written again, and files that the source lacks are left to clean-up.
 *
 * @param leftOut is asked about each file or folder of the source just before it would be copied
 * @param inUse the files on which a store in the target depends, if there is one. They are never
 *     written again, and nothing is deleted from that store's data folders
 * @param ownsTarget whether no other process can make the target a store meanwhile. Otherwise the
 *     data files that the source lacks may be that store's, and stay
 */
public record FolderCopier(
    Storage source,
    Storage target,
    Predicate<String> leftOut,
    Optional<Set<String>> inUse,
    boolean ownsTarget) {
  private static final Logger LOG = LoggerFactory.getLogger(FolderCopier.class);
  private static final int TRIES = 4;
  private static final int CHUNK_BYTES = 4 << 20;

  /** One for each chunk in memory. A bucket's writer holds several times as much beside it. */
  private static final Semaphore CHUNKS =
      new Semaphore((int) Math.min(64, 1 + Runtime.getRuntime().maxMemory() / CHUNK_BYTES / 16));

  /** Starts the name of an empty file that is in a bucket until a delete is known to have ended. */
  private static final String DELETING = "delete-under-way-";

  /** Refuses a target in which an earlier copy's delete of a data file may yet arrive. */
  public static void requireNoDeleteUnderWay(Storage target) {
    if (target.hasLateRequests()
        && target.list("").stream().anyMatch(it -> it.startsWith(DELETING))) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "An earlier copy to %s sent a delete that may yet arrive. Restore to another prefix."
              .formatted(target.location()));
    }
  }

  /** A path of the source, and its place in the target. */
  private record Move(String from, String to) {}

  /** What is left to do below a path, and whether that path was there. */
  private record Step(boolean isWhole, List<Move> children) {
    static Step of(boolean isWhole) {
      return new Step(isWhole, List.of());
    }
  }

  /** Makes a path of the target like one of the source. Returns false if a file went meanwhile. */
  public boolean update(String from, String to) {
    Step top = step(new Move(from, to));
    boolean isWhole = top.isWhole;
    List<Move> level = top.children;
    if (!isWide(from)) {
      for (Move child : level) {
        isWhole &= update(child.from, child.to);
      }
      return isWhole;
    }
    // Level by level, since one folder may have nearly all files. A local disk makes no calls at
    // once.
    Storage remote = source.location().contains("://") ? source : target;
    while (!level.isEmpty()) {
      List<Step> steps = remote.each(level, this::step);
      isWhole &= steps.stream().allMatch(Step::isWhole);
      level = steps.stream().flatMap(it -> it.children.stream()).toList();
    }
    return isWhole;
  }

  /** Copies a file, or makes a folder ready for its children. */
  private Step step(Move move) {
    String from = move.from;
    String to = move.to;
    OptionalLong size = source.size(from);
    if (size.isPresent()) {
      OptionalLong copied = target.size(to);
      // A source file that is shorter than its copy has been damaged since.
      boolean stays =
          copied.isPresent()
              && inUse.isPresent()
              && (inUse.get().contains(to) || copied.getAsLong() > size.getAsLong());
      return Step.of(stays || size.equals(copied) || copy(from, to, size.getAsLong(), TRIES));
    }
    if (leftOut.test(from)) {
      return Step.of(true);
    }
    Set<String> names = namesIn(from);
    // A bucket has no top folder while that would be empty.
    if (!Folders.DATA.contains(from) && source.stamp(from).isEmpty()) {
      return Step.of(false);
    }
    target.prepare(to);
    if (!isData(to) || (ownsTarget && !target.hasLateRequests())) {
      target.delete(
          target.list(to).stream()
              .filter(it -> !names.contains(it))
              .map((to + "/")::concat)
              .toList());
    }
    return new Step(
        true, names.stream().map(it -> new Move(from + "/" + it, to + "/" + it)).toList());
  }

  /**
   * Returns whether all that is below a folder may be copied at once. That is so for a log's epoch,
   * and otherwise for the top folder. Logs and their epochs are still copied in order.
   */
  private static boolean isWide(String folder) {
    return folder.split("/").length == (folder.startsWith(Folders.LOGS) ? 3 : 1);
  }

  /**
   * One listing of a growing log can show an entry and miss the one before it. So a log is listed
   * until a listing adds nothing.
   */
  private Set<String> namesIn(String folder) {
    Set<String> names = new TreeSet<>(source.list(folder));
    while (folder.startsWith(Folders.LOGS) && names.addAll(source.list(folder))) {
      // Once more, until nothing is new.
    }
    names.removeIf(name -> name.startsWith("."));
    return names;
  }

  /** Puts an empty file in the place of one on a file system. Its name is never free meanwhile. */
  public static void emptyFile(Storage storage, String path) {
    storage.folders().orElseThrow().replace(path, new byte[0]);
  }

  /** Puts the source's file in the place of the target's. No reader sees a part of it. */
  public static void replaceFile(Storage source, String from, Storage target, String path) {
    long size =
        source.size(from).orElseThrow(() -> new DamagedFileException(from, "it is missing"));
    target.prepare(Folders.parentOf(path));
    if (target.folders().isPresent()) {
      String staged = Folders.parentOf(path) + "/." + Folders.uniqueName(0);
      copyFile(source, from, target, staged, size);
      target.folders().get().moveOver(staged, path);
    } else {
      target.deleteForReuse(path);
      copyFile(source, from, target, path, size);
    }
  }

  /** Creates a file with the first {@code size} bytes of another. */
  static void copyFile(FileIO source, String from, FileIO target, String to, long size) {
    int chunks = size > CHUNK_BYTES ? 1 : 0;
    CHUNKS.acquireUninterruptibly(chunks);
    try (OpenFile in = source.open(from);
        NewFile out = target.create(to)) {
      byte[] chunk = new byte[(int) Math.min(size, CHUNK_BYTES)];
      for (long position = 0; position < size; position += chunk.length) {
        int length = (int) Math.min(chunk.length, size - position);
        in.read(position, chunk, 0, length);
        out.write(chunk, 0, length);
      }
      out.finish();
    } finally {
      CHUNKS.release(chunks);
    }
  }

  private static boolean isData(String path) {
    return Folders.DATA.contains(path.split("/", 2)[0]);
  }

  private void deleteForReuse(String path) {
    if (!target.hasLateRequests() || !isData(path)) {
      target.deleteForReuse(path);
    } else if (target.size(path).isPresent()) {
      String note = DELETING + UUID.randomUUID();
      target.putIfAbsent(note, new byte[0]);
      target.deleteForReuse(path);
      target.delete(List.of(note));
    }
  }

  private boolean copy(String from, String to, long size, int triesLeft) {
    deleteForReuse(to);
    if (leftOut.test(from)) {
      return true;
    }
    try {
      copyFile(source, from, target, to, size);
      return true;
    } catch (DeltaForgeException e) {
      if (source.stamp(from).isEmpty()) {
        return false;
      }
      if (!(e instanceof DamagedFileException && Folders.isDerived(from))) {
        throw e;
      }
      if (triesLeft > 1) {
        return copy(from, to, size, triesLeft - 1);
      }
      // A repair leaves such a file to older versions. If the newest needs it, the check says so.
      LOG.warn(
          "The copy lacks {}, which cannot be read, and so the older tables that need it.", from);
      deleteForReuse(to);
      return true;
    }
  }
}
