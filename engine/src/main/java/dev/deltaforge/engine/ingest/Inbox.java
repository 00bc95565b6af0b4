package dev.deltaforge.engine.ingest;

import dev.deltaforge.engine.ingest.source.FileSource;
import dev.deltaforge.engine.ingest.source.StoredFile;
import dev.deltaforge.store.Upload;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * What one batch takes from the store's inbox. Files are checked where they lie, so a refused batch
 * leaves them there. Each file or folder then moves into the upload in one step, so a second try
 * after a crash finds all of it or fails, and never takes what is left for the whole.
 */
final class Inbox {
  private final Storage storage;
  private final Upload upload;
  private final Map<String, String> moves = new LinkedHashMap<>();
  private final Map<String, List<StoredFile>> checked = new LinkedHashMap<>();

  Inbox(Storage storage, Upload upload) {
    this.storage = storage;
    this.upload = upload;
  }

  /** Returns the path within the store of a location that is inside its inbox. */
  Optional<String> pathOf(String location) {
    String root = storage.location();
    String full = location;
    if (!BatchFiles.isUrl(root) && !BatchFiles.isUrl(location)) {
      root = real(root);
      full = real(location);
    }
    String inbox = root + "/" + Folders.INBOX + "/";
    return Optional.of(full.replaceFirst("/+$", "") + "/")
        .filter(path -> path.startsWith(inbox))
        .map(path -> path.substring(inbox.length()).replaceFirst("/$", ""))
        .map(Inbox::pathOfEntry);
  }

  /** Returns the files at a path in the inbox. Those that cannot be made durable will be copied. */
  List<FileSource> claim(String path) {
    String destination = upload.folder() + "/" + moves.size() + "-" + Folders.nameOf(path);
    if (storage.stamp(path).isEmpty()) {
      throw new DeltaForgeException(
          ErrorCode.NOT_FOUND,
          "The store has no %s. If an earlier try took it, look for the batch's id in the history."
              .formatted(path));
    }
    List<StoredFile> files = BatchFiles.under(storage, path);
    if (moves.keySet().stream().anyMatch(other -> contains(other, path) || contains(path, other))) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE, "The batch names files of %s twice.".formatted(path));
    }
    moves.put(path, destination);
    checked.put(path, files);
    return files.stream()
        .<FileSource>map(
            file ->
                storage.secure(file.path())
                    ? file.keptAs(destination + file.path().substring(path.length()))
                    : file)
        .toList();
  }

  /** Moves all that was claimed, and then accepts the batch. If that is refused, moves it back. */
  <T> T takeOver(Supplier<T> accept) {
    boolean offered = false;
    List<String> tried = new ArrayList<>();
    try {
      checked.forEach(
          (path, files) -> require(BatchFiles.under(storage, path).equals(files), path));
      for (Map.Entry<String, String> move : moves.entrySet()) {
        tried.add(move.getKey());
        require(storage.moveFolder(move.getKey(), move.getValue()), move.getKey());
      }
      offered = true;
      return accept.get();
    } catch (DeltaForgeException e) {
      boolean refused = !offered || e.code().blame() == ErrorCode.Blame.CALLER;
      throw tried.isEmpty() || (refused && giveBack(tried)) ? e : stranded(e);
    }
  }

  /** Returns whether the upload is rid of them all. A name that is in use again stays as it is. */
  private boolean giveBack(List<String> paths) {
    try {
      paths.stream()
          .filter(path -> storage.stamp(path).isEmpty())
          .forEach(path -> storage.moveFolder(moves.get(path), path));
      return paths.stream().allMatch(path -> storage.stamp(moves.get(path)).isEmpty());
    } catch (DeltaForgeException e) {
      return false;
    }
  }

  private DeltaForgeException stranded(DeltaForgeException cause) {
    upload.keep();
    return new DeltaForgeException(
        cause.code(),
        """
        %s
        The files from the inbox are in %s/%s for a day. Copy them back (do not move them), \
        and submit them again under the same id."""
            .formatted(cause.getMessage(), storage.location(), upload.folder()),
        cause);
  }

  private static String pathOfEntry(String entry) {
    if (List.of(entry.split("/", -1)).stream().anyMatch(name -> name.matches("\\.{0,2}"))) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "Name a file or folder inside the inbox, not '%s'.".formatted(entry));
    }
    return Folders.INBOX + "/" + entry;
  }

  private static boolean contains(String folder, String path) {
    return (path + "/").startsWith(folder + "/");
  }

  private static void require(boolean untouched, String path) {
    if (!untouched) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "%s changed while it was read. None of the batch was accepted. Submit it once it is whole."
              .formatted(path));
    }
  }

  private static String real(String path) {
    try {
      return Path.of(path).toRealPath().toString();
    } catch (IOException missing) {
      return path;
    }
  }
}
