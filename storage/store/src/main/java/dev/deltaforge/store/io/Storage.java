package dev.deltaforge.store.io;

import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.BatchFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The place that holds a store: an {@link ObjectStore}, with what a provider may do better or
 * besides. Each default is right for a bucket. Thread-safe.
 */
public interface Storage extends ObjectStore {
  /** As {@link #at}, for files that are no store's, whatever their folders are called. */
  static Storage ofFiles(String location) {
    return at(location).withoutFilePrefix();
  }

  /** Returns the storage of a store, at a local path or at a URL such as {@code hdfs://…}. */
  static Storage at(String location) {
    if (location.isBlank()) {
      throw unusable("The name of a folder is empty. For the current folder, write a dot.");
    }
    int colon = location.indexOf("://");
    if (colon < 0) {
      if (Files.isRegularFile(Path.of(location))) {
        throw unusable(location + " is a file, where a folder is wanted.");
      }
      return new LocalStorage(Path.of(location));
    }
    String scheme = location.substring(0, colon);
    for (StorageProvider provider :
        ServiceLoader.load(StorageProvider.class, Storage.class.getClassLoader())) {
      if (provider.scheme().equals(scheme)) {
        return provider.connect(location);
      }
    }
    throw unusable(
        List.of("hdfs", "s3").contains(scheme)
            ? "Cannot open %s without deltaforge-store-%s on the class path."
                .formatted(location, scheme)
            : "Cannot open %s. Name a folder, hdfs://… or s3://… here.".formatted(location));
  }

  private static DeltaForgeException unusable(String message) {
    return new DeltaForgeException(ErrorCode.BAD_USAGE, message);
  }

  /** Returns whether a request may arrive, or arrive again, after its sender has gone on. */
  default boolean hasLateRequests() {
    return folders().isEmpty();
  }

  /** Returns this storage as a file system, if it is one. That decides how its logs commit. */
  default Optional<FolderStorage> folders() {
    return Optional.empty();
  }

  /**
   * Returns the way to rename a file over another in one step, if there is one. It takes the two
   * paths, and does nothing if the first is missing.
   */
  default Optional<BiConsumer<String, String>> renameOver() {
    return Optional.empty();
  }

  /** Returns the way to rename a file in one step unless its new name is taken, if there is one. */
  default Optional<BiPredicate<String, String>> renameIfFree() {
    return folders().map(it -> it::moveIfFree);
  }

  /**
   * As {@link #delete(Collection)}, unless {@code check} throws. A file system takes hold of its
   * folders before the check, so nothing goes from a directory that takes this one's path later.
   */
  default void delete(Collection<String> paths, Runnable check) {
    if (!paths.isEmpty()) {
      check.run();
    }
    delete(paths);
  }

  /**
   * Comes before a new store's first file. Where {@link #delete(Collection, Runnable)} can hold no
   * folder, the files then lie under a random prefix, which no earlier store's clean-up can name.
   */
  default void drawFilePrefix() {}

  /** Returns this storage with each path as it is written. Closing either closes both. */
  default Storage withoutFilePrefix() {
    return this;
  }

  /** Returns the way to take a producer's files over. Without one, a batch copies them. */
  default Optional<Inbox> inbox() {
    return Optional.empty();
  }

  /**
   * Must come before files are created directly under a prefix, since a file system needs a folder.
   * The empty prefix is the storage itself. Throws {@code NOT_FOUND} if the storage is gone.
   */
  default void prepare(String prefix) {}

  /**
   * Runs a read of the storage, and returns its result once that is known to be current, and not
   * the stale view of a server that has been replaced, such as a former NameNode. May run it more
   * than once.
   */
  default <T> T confirm(Supplier<T> look) {
    return look.get();
  }

  /**
   * Called inside {@link #confirm}: makes the names now under a prefix durable before that returns.
   */
  default void sync(String prefix) {}

  /**
   * Puts finished files under a {@linkplain #prepare prepared} prefix, with the names that they
   * have. The caller must delete the old paths, which may stay.
   */
  default void handOver(List<String> files, String prefix) {
    var unused =
        each(
            files,
            file -> {
              long size =
                  size(file).orElseThrow(() -> new DamagedFileException(file, "it is missing"));
              FolderCopier.copyFile(this, file, this, prefix + "/" + Folders.nameOf(file), size);
              return size;
            });
  }

  /** Returns a number that tells this file from any other of its name, or none if it is missing. */
  default OptionalLong stamp(String path) {
    return status(path).stream().mapToLong(FileStatus::id).findAny();
  }

  /**
   * Returns the storage at a URL, whose {@link #confirm} needs no right to write there. The caller
   * closes it.
   */
  default Storage beside(String url) {
    return ofFiles(url);
  }

  /**
   * Visits a path, and all under it whose paths are {@code wanted}, each folder after what it
   * holds. Links are not followed.
   */
  default void walk(String path, Predicate<String> wanted, BiConsumer<String, FileStatus> visitor) {
    walk(List.of(path), wanted, visitor);
  }

  private void walk(
      List<String> paths, Predicate<String> wanted, BiConsumer<String, FileStatus> visitor) {
    Iterator<Optional<FileStatus>> found = each(paths, this::status).iterator();
    for (String path : paths) {
      Optional<FileStatus> status = found.next();
      if (status.filter(it -> it.kind() == FileStatus.Kind.FOLDER).isPresent()) {
        List<String> children =
            list(path).stream().map(name -> path + "/" + name).filter(wanted).toList();
        walk(children, wanted, visitor);
      }
      status.ifPresent(it -> visitor.accept(path, it));
    }
  }

  /** Describes what lies directly under a prefix, by its {@code wanted} names and in no order. */
  default void describeEach(
      String prefix, Predicate<String> wanted, BiConsumer<String, FileStatus> visitor) {
    for (String name : list(prefix)) {
      if (wanted.test(name)) {
        String path = prefix.isEmpty() ? name : prefix + "/" + name;
        Optional<FileStatus> status = status(path);
        if (status.isEmpty() && name.contains("\uFFFD")) {
          throw BatchFiles.badlyNamed(location() + "/" + path);
        }
        status.ifPresent(it -> visitor.accept(name, it));
      }
    }
  }

  /** Works on many items, several at a time if that takes calls to a server. Keeps their order. */
  default <T, R> List<R> each(List<T> items, Function<T, R> work) {
    return items.stream().map(work).toList();
  }

  /** Returns the items that pass a test, which is made as by {@link #each}. */
  default <T> List<T> select(List<T> items, Predicate<T> test) {
    List<Boolean> passed = each(items, test::test);
    return IntStream.range(0, items.size()).filter(passed::get).mapToObj(items::get).toList();
  }

  /** Lists many folders, several at a time if each listing is a call to a server. */
  default List<List<String>> listEach(List<String> folders) {
    return each(folders, this::list);
  }

  /** Returns those of the files that are seen to have a writer. */
  default List<String> openForWriting(List<String> files) {
    return select(files, this::isUnfinished);
  }

  /**
   * Returns whether a file is known for certain not to be finished yet. If its writer has died it
   * may not even be readable.
   */
  default boolean isUnfinished(String path) {
    return false;
  }

  /** Prepares for so many machines to read these files at once. This is a hint, and never fails. */
  default void expectReaders(List<String> paths, int machines) {}

  /**
   * Returns for each position the names and addresses of the hosts that keep it, as far as known.
   * This is a hint.
   */
  default List<Set<String>> holders(List<FilePosition> positions) {
    return Collections.nCopies(positions.size(), Set.of());
  }

  /**
   * Calls {@code listener} soon after any name appears in a folder, or in a folder directly in it,
   * for as long as the result is live. It may also call for no reason. This never fails.
   */
  default Watch watch(String folder, Runnable listener) {
    return Watch.NONE;
  }

  /** Returns which of the storage's servers last answered this process, if it has a choice. */
  default String route() {
    return "";
  }

  /**
   * Takes another process's {@link #route}, so as not to wait for a server that it has given up.
   * This is a hint, and never fails.
   */
  default void follow(String route) {}

  /** Returns whether some holder of each part of a file answers now. This never fails. */
  default boolean isInReach(String path) {
    return true;
  }

  /** Returns for how long a file that is out of reach is worth waiting for, however cheap it is. */
  default Duration usualOutage() {
    return Duration.ZERO;
  }

  /** Returns how many blocks have no sound replica, if that is known. This never fails. */
  default OptionalLong lostBlocks() {
    return OptionalLong.empty();
  }

  /**
   * Returns how many more bytes fit, or none if that has no limit or cannot be found out now. This
   * never fails.
   */
  OptionalLong freeBytes();

  /** Frees the room of folders whose {@link #delete} was cut short. It needs none itself. */
  default void finishDeletes() {}

  /**
   * Frees the room of unfinished files that no listing shows, if they were begun before this time.
   * Their writers then fail. This never fails.
   */
  default void abandonUnfinished(Instant begunBefore) {}
}
