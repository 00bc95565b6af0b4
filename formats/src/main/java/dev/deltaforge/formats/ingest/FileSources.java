package dev.deltaforge.formats.ingest;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.formats.source.FileSource;
import dev.deltaforge.formats.source.LocalFile;
import dev.deltaforge.formats.source.StoredFile;
import dev.deltaforge.protocol.BatchFiles;
import dev.deltaforge.store.io.Storage;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * Finds a batch's files on this machine, in a storage or in the inbox, as {@link BatchFiles} says.
 */
final class FileSources {
  private FileSources() {}

  /** Returns the files at local paths and at URLs, in the byte order of their full names. */
  static List<FileSource> at(List<String> locations, InboxClaim inbox) {
    Map<String, FileSource> files = new TreeMap<>(BatchFiles.BYTE_ORDER);
    for (String location : locations) {
      inbox
          .pathOf(location)
          .map(inbox::claim)
          .ifPresentOrElse(
              files::putAll,
              () -> outside(location).forEach(file -> files.put(fullName(file), file)));
    }
    return List.copyOf(files.values());
  }

  /** Returns the file at a path, or the files under it. */
  static List<StoredFile> under(Storage storage, String path) {
    if (storage.stamp(path).isEmpty()) {
      throw BatchFiles.unreadable(storage.location() + "/" + path, "it is not there", null);
    }
    OptionalLong size = storage.size(path);
    if (size.isPresent()) {
      return List.of(new StoredFile(storage.location(), path, size.getAsLong(), null));
    }
    return storage.list(path).stream()
        .filter(BatchFiles::isData)
        .sorted()
        .flatMap(name -> under(storage, path + "/" + name).stream())
        .toList();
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

  private static List<FileSource> outside(String location) {
    if (!BatchFiles.isUrl(location)) {
      return BatchFiles.of(List.of(Path.of(location))).stream()
          .<FileSource>map(file -> new LocalFile(file.toString()))
          .toList();
    }
    String url = location.replaceFirst("/+$", "");
    int name = url.lastIndexOf('/') + 1;
    try (Storage parent = Storage.at(url.substring(0, name))) {
      return List.copyOf(under(parent, url.substring(name)));
    }
  }

  private static String fullName(FileSource file) {
    return BatchFiles.isUrl(file.name()) ? file.name() : BatchFiles.fullName(Path.of(file.name()));
  }
}
