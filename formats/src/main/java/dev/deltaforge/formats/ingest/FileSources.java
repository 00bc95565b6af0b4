package dev.deltaforge.formats.ingest;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.SendAgainException;
import dev.deltaforge.formats.source.FileSource;
import dev.deltaforge.formats.source.LocalFile;
import dev.deltaforge.formats.source.StoredFile;
import dev.deltaforge.protocol.BatchFiles;
import dev.deltaforge.protocol.FileState;
import dev.deltaforge.protocol.TableLogs;
import dev.deltaforge.store.io.FileStatus;
import dev.deltaforge.store.io.Storage;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Finds a batch's files on this machine, in a storage or in the inbox, as {@link BatchFiles} says.
 */
final class FileSources {
  /** What Java puts for the bytes of a name that it cannot decode. */
  private static final int UNDECODABLE = 0xFFFD;

  /** How a disk, HDFS and S3 say that a path cannot be listed by this user, or by anybody. */
  private static final Pattern NOT_FOR_US =
      Pattern.compile("NotDirectoryException|AccessDenied|AccessControlException|answered 403");

  private final Storage store;
  private final InboxClaim inbox;
  private final boolean refusesTables;

  /** The files at URLs outside the inbox as they were before they were read, by their storage. */
  private final Map<String, List<StoredFile>> stored = new HashMap<>();

  private final List<FileState> local = new ArrayList<>();

  FileSources(Storage store, InboxClaim inbox, boolean refusesTables) {
    this.refusesTables = refusesTables;
    this.store = store;
    this.inbox = inbox;
  }

  /** Returns the files at local paths and at URLs, in the byte order of their full names. */
  List<FileSource> at(List<String> locations) {
    Map<String, FileSource> files = new TreeMap<>(BatchFiles.BYTE_ORDER);
    for (String location : locations) {
      inbox
          .claim(location, refusesTables)
          .ifPresentOrElse(
              files::putAll,
              () -> outside(location).forEach(file -> files.put(fullName(file), file)));
    }
    inbox.checkClosed();
    if (refusesTables) {
      stored.forEach((location, there) -> checkNoTableAt(store, location, there));
    }
    return List.copyOf(files.values());
  }

  /** Throws if a file is no longer what it was, since only as many bytes were read as it had. */
  void checkUnchanged() {
    inbox.checkUnchanged();
    local.forEach(FileState::checkUnchanged);
    stored.forEach(
        (location, files) -> {
          try (Storage storage = store.beside(location)) {
            int changed =
                storage
                    .confirm(() -> storage.each(files, it -> it.isUnchangedIn(storage)))
                    .indexOf(false);
            if (changed >= 0) {
              throw FileState.changed(files.get(changed).name());
            }
          }
        });
  }

  /** Throws if one of the files has a writer. HDFS does not even know the size of such a file. */
  static void checkClosed(Storage storage, List<StoredFile> files) {
    List<String> open = storage.openForWriting(files.stream().map(StoredFile::path).toList());
    if (!open.isEmpty()) {
      throw FileState.stillOpen(
          open.get(0),
          BatchFiles.isUrl(storage.location())
              ? " If that has died, close it with `hdfs debug recoverLease -path FILE`."
              : "");
    }
  }

  /** Returns the file at a path, or the files under it. */
  static List<StoredFile> under(Storage storage, String path) {
    Optional<StoredFile> file = fileAt(storage, path);
    // Some tools mark a folder of a bucket by an empty object of the same name.
    boolean mayBeFolder = file.isEmpty() || (file.get().size() == 0 && storage.folders().isEmpty());
    List<StoredFile> files = mayBeFolder ? inFolder(storage, path) : List.of();
    return files.isEmpty() ? file.stream().toList() : files;
  }

  /** Returns nothing for a folder. */
  private static Optional<StoredFile> fileAt(Storage storage, String path) {
    OptionalLong stamp = storage.stamp(path);
    if (stamp.isEmpty()) {
      throw BatchFiles.unreadable(storage.location() + "/" + path, "it is not there", null);
    }
    return storage.size(path).stream()
        .mapToObj(size -> new StoredFile(storage.location(), path, size, stamp.getAsLong()))
        .findAny();
  }

  private static List<StoredFile> inFolder(Storage storage, String path) {
    String prefix = path.isEmpty() ? "" : path + "/";
    List<String> entries = new ArrayList<>();
    // In a bucket, one name may be both an object's and a folder's.
    Set<String> folders = new HashSet<>();
    if (storage.folders().isPresent()) {
      entries.addAll(storage.list(path));
    } else {
      storage.describeEach(
          path,
          BatchFiles::isData,
          (name, it) -> (it.kind() == FileStatus.Kind.FOLDER ? folders : entries).add(name));
      entries.removeAll(folders);
      entries.addAll(folders);
    }
    List<String> names = entries.stream().filter(BatchFiles::isData).sorted().toList();
    for (String name : names) {
      if (name.indexOf(UNDECODABLE) >= 0
          && (Collections.frequency(names, name) > 1 || storage.stamp(prefix + name).isEmpty())) {
        throw BatchFiles.badlyNamed(storage.location() + "/" + prefix + name);
      }
    }
    List<Optional<StoredFile>> found = storage.each(names, name -> fileAt(storage, prefix + name));
    List<StoredFile> files = new ArrayList<>();
    for (int i = 0; i < names.size(); i++) {
      String child = prefix + names.get(i);
      boolean isFolder = found.get(i).isEmpty() || folders.contains(names.get(i));
      found.get(i).filter(it -> !isFolder || it.size() > 0).ifPresent(files::add);
      files.addAll(isFolder ? inFolder(storage, child) : List.of());
    }
    return files;
  }

  /** Returns whether a location gives its bytes only once. */
  static boolean isPipe(String location) {
    if (BatchFiles.isUrl(location)) {
      return false;
    }
    Path path = Path.of(location);
    try {
      return BatchFiles.of(List.of(path)).stream().anyMatch(FileSources::isSpecial);
    } catch (DeltaForgeException gone) {
      return false;
    }
  }

  private static boolean isSpecial(Path file) {
    return !Files.isRegularFile(file) && Files.exists(file);
  }

  private List<FileSource> outside(String location) {
    if (!BatchFiles.isUrl(location)) {
      List<Path> files = BatchFiles.of(List.of(Path.of(location)));
      if (refusesTables) {
        TableLogs.checkNoneAbove(files);
      }
      files.forEach(inbox::watch);
      local.addAll(OpenFiles.statesIfClosed(files));
      return files.stream()
          .<FileSource>map(
              file ->
                  isSpecial(file)
                      ? new FileKeys.Pipe(file.toString())
                      : new LocalFile(file.toString(), false))
          .toList();
    }
    String url = location.replaceFirst("/+$", "");
    // The top of a bucket has no parent.
    int name = url.matches("[^/]*//[^/]*") ? url.length() : url.lastIndexOf('/') + 1;
    try (Storage parent = open(url.substring(0, name))) {
      // A deposed NameNode lacks the newest files, so this connection must first leave it.
      parent.confirm(() -> null);
      List<StoredFile> files = under(parent, url.substring(name));
      checkClosed(parent, files);
      stored.computeIfAbsent(parent.location(), any -> new ArrayList<>()).addAll(files);
      return List.copyOf(files);
    }
  }

  /** The URL may be wrong, or the settings of this process. Either way the sender must act. */
  private Storage open(String url) {
    try {
      return store.beside(url);
    } catch (DeltaForgeException e) {
      throw e.code() == ErrorCode.BAD_USAGE ? new SendAgainException(e.code(), e.getMessage()) : e;
    }
  }

  /** Refuses the files of a table with a log, wherever they lie. */
  static void checkNoTable(Storage store, List<FileSource> files) {
    TableLogs.checkNoneAbove(
        files.stream().filter(LocalFile.class::isInstance).map(it -> Path.of(it.name())).toList());
    files.stream()
        .filter(StoredFile.class::isInstance)
        .map(StoredFile.class::cast)
        .collect(Collectors.groupingBy(StoredFile::location))
        .forEach((location, there) -> checkNoTableAt(store, location, there));
  }

  private static void checkNoTableAt(Storage store, String location, List<StoredFile> files) {
    String folder = location.replaceFirst("/*$", "/");
    int root = folder.indexOf('/', folder.indexOf("://") + 3) + 1;
    try (Storage whole = store.beside(folder.substring(0, root))) {
      checkNoTable(whole, folder.substring(root), files);
    }
  }

  /** Refuses the files of a table with a log. Their paths in the storage start with this prefix. */
  static void checkNoTable(Storage storage, String prefix, List<StoredFile> files) {
    TableLogs tables =
        new TableLogs(
            path -> unlessDenied(() -> storage.stamp(path).isPresent(), false),
            path -> unlessDenied(() -> storage.list(path), List.of()));
    files.forEach(file -> tables.checkNoneAbove(prefix + file.path()));
  }

  /** What lies beside a batch need not be a folder, nor be readable. */
  private static <T> T unlessDenied(Supplier<T> look, T otherwise) {
    try {
      return look.get();
    } catch (DeltaForgeException e) {
      if (!NOT_FOR_US.matcher(e.getMessage()).find()) {
        // An outage does not show that the table has no log.
        throw e;
      }
      return otherwise;
    }
  }

  private static String fullName(FileSource file) {
    return BatchFiles.isUrl(file.name()) ? file.name() : BatchFiles.fullName(Path.of(file.name()));
  }
}
