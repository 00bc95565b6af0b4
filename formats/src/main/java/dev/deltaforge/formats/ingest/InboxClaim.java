package dev.deltaforge.formats.ingest;

import static java.util.stream.Collectors.toSet;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.source.FileSource;
import dev.deltaforge.formats.source.StoredFile;
import dev.deltaforge.protocol.BatchFiles;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.Upload;
import dev.deltaforge.store.Upload.Accepted;
import dev.deltaforge.store.io.FileStatus;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.model.Batch;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/**
 * What one batch takes from the store's inbox. Files are checked where they lie, so a refused batch
 * leaves them there. Each file or folder then moves into the upload in one step, under a name that
 * the batch's id and paths decide. So a second try finds all of it, wherever the first one ended,
 * and names it there: it never moves what a first try, still alive, may be about to commit.
 *
 * <p>A folder may hold more than the batch: hidden files, or files that arrive late. So the batch
 * lists the files that it read, and clean-up deletes only those.
 */
final class InboxClaim {
  private final Store store;
  private final Storage storage;
  private final Upload upload;
  private final String id;
  private final List<String> paths;
  private final List<ClaimedPath> claims = new ArrayList<>();

  InboxClaim(Store store, Upload upload, String id, List<String> locations) {
    this.store = store;
    this.storage = store.storage();
    this.upload = upload;
    this.id = id;
    this.paths = locations.stream().map(this::pathOf).flatMap(Optional::stream).sorted().toList();
    for (String path : paths) {
      if (paths.stream().filter(other -> (other + "/").startsWith(path + "/")).count() > 1) {
        throw new DeltaForgeException(
            ErrorCode.BAD_USAGE, "The batch names files of %s twice.".formatted(path));
      }
    }
  }

  /** Returns the answer to a try whose files are gone, if that is because they were accepted. */
  Optional<Accepted> settled() {
    return paths.isEmpty() || paths.stream().anyMatch(path -> find(path).isPresent())
        ? Optional.empty()
        : store.acceptedAs(id).map(inputVersion -> new Accepted(inputVersion, true));
  }

  /**
   * Returns where other tries at this batch hold its paths, apart from where this one read them.
   */
  Set<String> takenByOthers() {
    Set<String> places = new HashSet<>();
    for (String path : paths) {
      upload
          .findTaken(nameOf(path))
          .filter(place -> claims.stream().noneMatch(claim -> claim.found().equals(place)))
          .ifPresent(places::add);
    }
    return places;
  }

  /** Returns the path within the store of a location that is inside its inbox. */
  Optional<String> pathOf(String location) {
    String root = storage.location();
    String full = location;
    if (!BatchFiles.isUrl(root) && !BatchFiles.isUrl(location)) {
      root = real(Path.of(root)).toString();
      full = real(Path.of(location).toAbsolutePath()).toString();
    }
    String inbox = root + "/" + Folders.INBOX + "/";
    return Optional.of(full.replaceFirst("/+$", "") + "/")
        .filter(path -> path.startsWith(inbox))
        .map(path -> path.substring(inbox.length()).replaceFirst("/$", ""))
        .map(InboxClaim::pathOfEntry);
  }

  /**
   * Returns the files of a path in the inbox, by the full names that they had there. Those that
   * cannot be made durable will be copied.
   */
  Map<String, FileSource> claim(String path) {
    String found = find(path).orElseThrow(() -> missing(path));
    Map<String, FileStatus> entries = ClaimedPath.entriesOf(storage, found);
    List<StoredFile> files = FileSources.under(storage, found);
    refuseIfPartlyTaken(path, found, entries);
    refuseIfPartlyLost(found, entries);
    String place = found.startsWith(Folders.INBOX + "/") ? upload.placeOf(nameOf(path)) : found;
    claims.add(new ClaimedPath(found, nameOf(path), place, entries, files));
    Map<String, FileSource> claimed = new HashMap<>();
    Set<StoredFile> secured =
        storage.confirm(
            () -> files.stream().filter(file -> storage.secure(file.path())).collect(toSet()));
    for (StoredFile file : files) {
      String rest = file.path().substring(found.length());
      claimed.put(
          storage.location() + "/" + path + rest,
          secured.contains(file) ? file.keptAs(place + rest) : file);
    }
    return claimed;
  }

  /** Throws if a file has come, gone or changed since it was claimed. */
  void checkUnchanged() {
    claims.forEach(claim -> claim.checkUnchanged(storage));
  }

  /** Moves what was claimed, and accepts the batch. If its id is in use, nothing is moved. */
  Accepted takeOver(Batch batch) {
    if (claims.isEmpty() || store.acceptedAs(id).isPresent()) {
      return upload.accept(batch);
    }
    Map<String, FileStatus> read = new HashMap<>();
    for (ClaimedPath claim : claims) {
      claim.entries().forEach((rest, status) -> read.put(claim.place() + rest, status));
    }
    upload.listTaken(id, read);
    try {
      claims.stream().filter(ClaimedPath::isInInbox).forEach(this::take);
      return upload.accept(batch);
    } catch (DeltaForgeException e) {
      throw new DeltaForgeException(
          e.code(),
          """
          %s
          The files from the inbox are safe in %s/%s. To go on, submit the same paths with \
          --id %s. Otherwise clean-up returns them to the inbox after a day."""
              .formatted(e.getMessage(), storage.location(), upload.folder(), id),
          e);
    }
  }

  private void take(ClaimedPath claim) {
    if (!upload.take(claim.found(), claim.name())) {
      throw claim.changed();
    }
    claim.checkTaken(storage);
  }

  /**
   * After an earlier try took a folder, a producer's late file can create that folder again. To
   * accept the late file as the whole batch would silently leave out all the others.
   */
  private void refuseIfPartlyTaken(String path, String found, Map<String, FileStatus> entries) {
    if (!found.equals(path) || storage.size(path).isPresent()) {
      return;
    }
    Optional<String> earlier = upload.findTaken(nameOf(path));
    if (earlier.isPresent()
        && !entries.keySet().containsAll(ClaimedPath.entriesOf(storage, earlier.get()).keySet())) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          """
          An earlier try at batch '%s' took %s, which now exists again without all those files. \
          None of the batch was accepted. Rename the new folder and repeat the command, which then \
          finds the earlier files in %s."""
              .formatted(id, path, earlier.get()));
    }
  }

  /** A backup leaves out the links of a taken folder, and the rest is not the batch. */
  private void refuseIfPartlyLost(String found, Map<String, FileStatus> entries) {
    for (String listed : upload.listedUnder(found)) {
      if (!entries.containsKey(listed.substring(found.length()))) {
        throw new DeltaForgeException(
            ErrorCode.BAD_USAGE,
            """
            An earlier try at batch '%s' read %s, which is gone now. None of the batch was \
            accepted. Put it back, or move what is left to the inbox, and repeat the command."""
                .formatted(id, listed));
      }
    }
  }

  /** Throws if a producer could still write to a file that was claimed. */
  void checkClosed() {
    List<String> open =
        storage.openForWriting(
            claims.stream()
                .flatMap(claim -> claim.files().stream())
                .map(StoredFile::path)
                .toList());
    if (!open.isEmpty()) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          """
          %s is still open for writing. None of the batch was accepted. \
          Submit it once its producer has closed it."""
              .formatted(open.get(0)));
    }
  }

  /** Returns where a path's files are: in the inbox, or where an earlier try took them. */
  private Optional<String> find(String path) {
    return storage.stamp(path).isPresent() ? Optional.of(path) : upload.findTaken(nameOf(path));
  }

  /** Ends as the path does, because a file's name tells its format. */
  private String nameOf(String path) {
    String batch = id + "\0" + String.join("\0", paths);
    return "%s-%s-%s"
        .formatted(
            UUID.nameUUIDFromBytes(batch.getBytes(StandardCharsets.UTF_8)),
            paths.indexOf(path),
            Folders.nameOf(path));
  }

  private static DeltaForgeException missing(String path) {
    return new DeltaForgeException(
        ErrorCode.NOT_FOUND,
        """
        The store has no %s. If an earlier try took it, repeat that try with its id and paths. \
        What was taken but never accepted is back in the inbox after a day, as unaccepted-…"""
            .formatted(path));
  }

  private static String pathOfEntry(String entry) {
    if (List.of(entry.split("/", -1)).stream().anyMatch(name -> name.matches("\\.{0,2}"))) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "Name a file or folder inside the inbox, not '%s'.".formatted(entry));
    }
    return Folders.INBOX + "/" + entry;
  }

  /** Follows the links of as much of a path as exists: an earlier try may have taken its end. */
  private static Path real(Path path) {
    try {
      return path.toRealPath();
    } catch (IOException missing) {
      return path.getParent() == null ? path : real(path.getParent()).resolve(path.getFileName());
    }
  }
}
