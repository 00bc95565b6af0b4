package dev.deltaforge.store.io;

import dev.deltaforge.zset.io.NewFile;
import dev.deltaforge.zset.io.OpenFile;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Shows a damaged store with the files of its backup laid over it. A path names the same bytes in a
 * store and in all its copies, so a file is read from the backup whenever the backup has all of it.
 * Writes go to the store. Closing the overlay closes neither storage.
 */
public final class OverlayStorage implements Storage {
  private final Storage store;
  private final Storage backup;
  private final Predicate<String> hidden;
  private final Map<String, Set<String>> neededByFolder = new HashMap<>();

  /**
   * Lays a backup over a store.
   *
   * @param needed the files that may come from the backup, besides the manifests that list them
   * @param hidden the folders that are listed as empty, and the files that the backup has damaged
   */
  public OverlayStorage(
      Storage store, Storage backup, Collection<String> needed, Predicate<String> hidden) {
    this.store = store;
    this.backup = backup;
    this.hidden = hidden;
    for (String file : needed) {
      for (String path = file; !path.isEmpty(); path = Folders.parentOf(path)) {
        neededByFolder
            .computeIfAbsent(Folders.parentOf(path), folder -> new HashSet<>())
            .add(Folders.nameOf(path));
      }
    }
  }

  /** A backup may have caught a file half written, so the longer copy counts. */
  private Storage holderOf(String path) {
    boolean isInBackup =
        (path.endsWith(Folders.MANIFEST)
                || neededIn(Folders.parentOf(path)).contains(Folders.nameOf(path)))
            && !hidden.test(path)
            && backup.status(path).isPresent()
            && backup.size(path).orElse(0) >= store.size(path).orElse(0);
    return isInBackup ? backup : store;
  }

  private Set<String> neededIn(String folder) {
    return neededByFolder.getOrDefault(folder, Set.of());
  }

  @Override
  public List<String> list(String folder) {
    if (hidden.test(folder)) {
      return List.of();
    }
    Set<String> names = new TreeSet<>(neededIn(folder));
    if (!names.isEmpty()) {
      names.retainAll(Set.copyOf(backup.list(folder)));
    }
    names.addAll(store.list(folder));
    return List.copyOf(names);
  }

  @Override
  public OpenFile open(String path) {
    return holderOf(path).open(path);
  }

  @Override
  public OptionalLong stamp(String path) {
    return holderOf(path).stamp(path);
  }

  @Override
  public OptionalLong size(String path) {
    return holderOf(path).size(path);
  }

  @Override
  public Optional<FileStatus> status(String path) {
    return holderOf(path).status(path);
  }

  @Override
  public boolean isUnfinished(String path) {
    return holderOf(path).isUnfinished(path);
  }

  @Override
  public <T, R> List<R> each(List<T> items, Function<T, R> work) {
    return store.each(items, work);
  }

  @Override
  public String location() {
    return store.location();
  }

  @Override
  public NewFile create(String path) {
    return store.create(path);
  }

  @Override
  public Optional<FolderStorage> folders() {
    return store.folders();
  }

  @Override
  public boolean putIfAbsent(String path, byte[] content) {
    return store.putIfAbsent(path, content);
  }

  @Override
  public void delete(Collection<String> paths) {
    store.delete(paths);
  }

  @Override
  public void deleteForReuse(String path) {
    store.deleteForReuse(path);
  }

  @Override
  public <T> T confirm(Supplier<T> look) {
    return store.confirm(look);
  }

  @Override
  public void sync(String folder) {
    store.sync(folder);
  }

  @Override
  public void close() {}

  @Override
  public OptionalLong freeBytes() {
    return store.freeBytes();
  }
}
