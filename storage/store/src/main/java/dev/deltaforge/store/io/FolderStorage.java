package dev.deltaforge.store.io;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * A storage that is a file system: a local disk or HDFS.
 *
 * <p>It promises more than an {@link ObjectStore}. A folder is renamed or deleted in one step, and
 * for good. No file is created in a missing folder, which shuts out a late writer. But others may
 * see a change before it is durable.
 */
public interface FolderStorage extends Storage, Inbox {
  /** Makes the directory itself, with its parents, unless it exists. */
  void makeRoot();

  default Optional<Privacy.Modes> modes() {
    return Optional.empty();
  }

  /** Throws {@code BAD_USAGE} if a store here would share a folder with its copies. */
  default void requireOwnFolders() {}

  /**
   * Makes a folder unless it exists. Returns false if its parent is missing. A failover may undo
   * this until a later change is durable, or {@link #confirm} has seen the folder.
   */
  boolean makeFolder(String folder);

  /**
   * As {@link #putIfAbsent(String, byte[])}, but false unless the file {@code known} still has this
   * {@link #lastingStamp} once the new file is staged in its folder. So the new file gets into no
   * other directory that takes this one's path, whenever that happens.
   */
  boolean putIfAbsent(String path, byte[] content, String known, long stamp);

  /**
   * Hints that a file which begins with these bytes will soon be put into the folder of this path.
   * This neither waits nor fails.
   */
  default void expectPut(String path, byte[] start) {}

  /** Puts a whole file in the place of another, in one step. */
  default void replace(String path, byte[] content) {
    throw new DeltaForgeException(ErrorCode.UNAVAILABLE, "This storage cannot replace " + path);
  }

  /** Renames a file over another, in one step. */
  default void moveOver(String from, String to) {
    renameOver().orElseThrow().accept(from, to);
  }

  /** As {@link #stamp}, but it also differs for a later file that has got the same inode. */
  default OptionalLong lastingStamp(String path) {
    return stamp(path);
  }

  /** Marks a folder so that {@link #provenance} can tell it from its copies. This never fails. */
  default void markAsOriginal(String folder) {}

  /** Returns what a folder's marks show. A rename makes no copy. */
  default Provenance provenance(String folder) {
    return Provenance.ORIGINAL;
  }

  @Override
  default Optional<FolderStorage> folders() {
    return Optional.of(this);
  }

  @Override
  default Optional<Inbox> inbox() {
    return Optional.of(this);
  }

  @Override
  default void prepare(String prefix) {
    if (prefix.isEmpty()) {
      makeRoot();
    } else if (!makeFolders(prefix)) {
      throw new DeltaForgeException(
          ErrorCode.NOT_FOUND, "The store at %s is gone.".formatted(location()));
    }
  }

  /** A rename also works on a full disk. */
  @Override
  default void handOver(List<String> files, String prefix) {
    var unused = each(files, file -> move(file, prefix + "/" + Folders.nameOf(file)));
  }

  private boolean makeFolders(String folder) {
    return !folder.isEmpty()
        && (makeFolder(folder) || (makeFolders(Folders.parentOf(folder)) && makeFolder(folder)));
  }
}
