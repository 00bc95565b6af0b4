package dev.deltaforge.formats.ingest;

import static java.util.stream.Collectors.toSet;

import dev.deltaforge.errors.BatchRefusedException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.source.FileSource;
import dev.deltaforge.formats.source.StoredFile;
import dev.deltaforge.protocol.BatchFiles;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.Upload;
import dev.deltaforge.store.Upload.Accepted;
import dev.deltaforge.store.clean.TakenFiles.Taken;
import dev.deltaforge.store.clean.TakenList;
import dev.deltaforge.store.io.FileStatus;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Inbox;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.metadata.BatchAttempt;
import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import dev.deltaforge.store.metadata.RequestKeys;
import dev.deltaforge.store.model.Batch;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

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
  private static final Logger LOG = LoggerFactory.getLogger(InboxClaim.class);

  /** Clean-up renames an upload, and then empties it. Each step can spoil one look at it. */
  private static final int MOST_LOOKS = 3;

  private final Store store;
  private final Storage storage;
  private final Upload upload;
  private final String id;
  private final Asker asker;
  private final InboxPaths inbox;
  private final TakenNames names;
  private final Map<String, String> pathsByLocation = new HashMap<>();
  private final List<String> paths;
  private final List<ClaimedPath> claims = new ArrayList<>();
  private final Map<String, Boolean> mayHaveUnseenWriter = new HashMap<>();
  private final Map<String, Long> checksums = new HashMap<>();

  /** Who names the paths. */
  enum Asker {
    /** The user of this process, who may read all that it can. */
    USER,
    /** A server's client, who is to reach nothing outside the inbox. */
    CLIENT
  }

  InboxClaim(Store store, Upload upload, String id, List<String> locations, Asker asker) {
    this.asker = asker;
    this.store = store;
    this.storage = store.storage();
    this.upload = upload;
    this.id = id;
    this.inbox = new InboxPaths(storage);
    for (String location : locations) {
      pathsByLocation.put(
          location,
          asker == Asker.CLIENT
              ? inbox.plainPathOf(location)
              : inbox.pathOf(location).orElse(null));
    }
    this.paths = pathsOf(locations);
    this.names = new TakenNames(id, paths);
    for (String path : paths) {
      if (paths.stream().filter(other -> (other + "/").startsWith(path + "/")).count() > 1) {
        throw new BatchRefusedException(
            ErrorCode.BAD_USAGE, "The batch names files of %s twice.".formatted(path));
      }
    }
  }

  /** Returns what the batch names in the inbox, sorted. */
  List<String> paths() {
    return paths;
  }

  /** Returns those of the batch's paths that these locations name, sorted. */
  List<String> pathsOf(List<String> locations) {
    return locations.stream().map(pathsByLocation::get).filter(Objects::nonNull).sorted().toList();
  }

  /** Returns whether one of the batch's locations is in the inbox. */
  boolean has(String location) {
    return pathsByLocation.get(location) != null;
  }

  /** Identifies the claimed paths that will stay in the inbox, as they were read. */
  String keyOfStaying() {
    Map<String, Map<String, FileStatus>> staying = new TreeMap<>();
    claims.stream()
        .filter(it -> paths.contains(it.place()))
        .forEach(it -> staying.put(it.place(), new TreeMap<>(it.entries())));
    return RequestKeys.keyOf(staying);
  }

  /** As {@link #keyOfStaying}, for the paths that are in the inbox now, if any are. */
  Optional<String> keyOfLeft() {
    Map<String, Map<String, FileStatus>> left = new TreeMap<>();
    paths.stream()
        .filter(it -> storage.stamp(it).isPresent())
        .forEach(it -> left.put(it, new TreeMap<>(ClaimedPath.entriesOf(storage, it))));
    return left.isEmpty() ? Optional.empty() : Optional.of(RequestKeys.keyOf(left));
  }

  /**
   * Returns whether a batch's upload still has all these paths. Before format 7 that is the only
   * proof.
   */
  boolean isHeldBy(Receipt first) {
    List<String> held = storage.list(first.upload());
    return paths.stream()
        .allMatch(path -> held.contains(Folders.nameOf(upload.placeOf(names.of(path)))));
  }

  /** Returns the receipt of this id, if the files are gone that a try with it would have taken. */
  Optional<Receipt> settled() {
    List<String> left = paths.stream().map(this::find).flatMap(Optional::stream).toList();
    return left.size() < paths.size()
            && left.stream()
                .allMatch(
                    path -> isInInbox(path) && mustStay(path, ClaimedPath.entriesOf(storage, path)))
        ? store.receiptOf(id)
        : Optional.empty();
  }

  /**
   * Returns where other tries at this batch hold its paths, apart from where this one read them.
   */
  Set<String> takenByOthers() {
    return paths.isEmpty()
        ? Set.of()
        : upload.findTaken(names::isOfBatch).stream()
            .map(Taken::path)
            .filter(path -> !isClaimed(path))
            .collect(toSet());
  }

  /**
   * Returns the files at a location by their full names, if that is in the inbox. Those that cannot
   * be made durable will be copied.
   */
  Optional<Map<String, FileSource>> claim(String location, boolean refusesTables) {
    return Optional.ofNullable(pathsByLocation.get(location))
        .map(path -> claim(path, inbox.fullName(location, path), refusesTables));
  }

  /** Has a file that will be copied checked like those that are taken, if it is in the inbox. */
  void watch(Path file) {
    inbox
        .pathBehind(file)
        .ifPresent(
            path ->
                claims.add(
                    new ClaimedPath(
                        path,
                        "",
                        path,
                        ClaimedPath.entriesOf(storage, path),
                        FileSources.under(storage, path))));
  }

  private Map<String, FileSource> claim(String path, String fullName, boolean refusesTables) {
    String found = find(path).orElseThrow(() -> missing(path));
    Map<String, FileStatus> entries = ClaimedPath.entriesOf(storage, found);
    if (asker == Asker.CLIENT) {
      refuseLinks(found, entries);
    }
    List<StoredFile> files = FileSources.under(storage, found);
    if (refusesTables) {
      FileSources.checkNoTable(storage, "", files);
    }
    refuseIfPartlyLost(found, entries);
    boolean stays = mustStay(found, entries);
    // A try that was given up can no longer commit, so its files may be moved.
    boolean moves = isInInbox(found) ? !stays : upload.isGivenUp(found);
    String place = moves ? upload.placeOf(names.of(path)) : found;
    claims.add(new ClaimedPath(found, names.of(path), place, entries, files));
    Map<String, FileSource> claimed = new HashMap<>();
    Set<StoredFile> secured =
        stays
            ? Set.of()
            : storage.confirm(
                () -> Set.copyOf(storage.select(files, file -> mover().secure(file.path()))));
    for (StoredFile file : files) {
      String rest = file.path().substring(found.length());
      StoredFile source = (asker == Asker.CLIENT ? file.withoutLinks() : file).givenAs(path + rest);
      claimed.put(fullName + rest, secured.contains(file) ? source.keptAs(place + rest) : source);
    }
    return claimed;
  }

  /**
   * Returns whether a path is to be copied, and left where it is. A writer that nobody sees could
   * otherwise destroy an accepted batch, or add lines to a file that clean-up has deleted.
   */
  private boolean mustStay(String found, Map<String, FileStatus> entries) {
    if (storage.inbox().isEmpty()) {
      return true;
    }
    if (mayHaveUnseenWriter.isEmpty()
        && paths.size() > 1
        && !BatchFiles.isUrl(storage.location())) {
      // To ask costs a look at all processes, however many the files are.
      askAbout(
          paths.stream()
              .flatMap(path -> filesOf(path, ClaimedPath.entriesOf(storage, path)).stream())
              .toList());
    }
    List<String> files = filesOf(found, entries);
    askAbout(files.stream().filter(file -> !mayHaveUnseenWriter.containsKey(file)).toList());
    return inbox.isRelativeLink(found)
        || !mover().canMove(found, Folders.UPLOADS)
        || files.stream().anyMatch(mayHaveUnseenWriter::get);
  }

  /** Only for paths that need not {@linkplain #mustStay stay}. */
  private Inbox mover() {
    return storage.inbox().orElseThrow();
  }

  private void askAbout(List<String> files) {
    if (!files.isEmpty()) {
      Set<String> doubtful = Set.copyOf(mover().mayHaveUnseenWriters(files));
      files.forEach(file -> mayHaveUnseenWriter.put(file, doubtful.contains(file)));
    }
  }

  private static List<String> filesOf(String path, Map<String, FileStatus> entries) {
    return entries.keySet().stream()
        .filter(rest -> entries.get(rest).kind() == FileStatus.Kind.FILE)
        .map(rest -> path + rest)
        .toList();
  }

  private static boolean isInInbox(String path) {
    return path.startsWith(Folders.INBOX + "/");
  }

  /** Throws if a file has come, gone or changed since it was claimed, and notes what each holds. */
  void checkUnchanged() {
    for (ClaimedPath claim : claims) {
      // On HDFS nobody holds a folder open, and so nobody replaces a file that has been taken.
      if (!isInInbox(claim.place()) && !BatchFiles.isUrl(storage.location())) {
        checksums.putAll(claim.checksums(storage));
      }
      claim.checkUnchanged(storage);
    }
  }

  /** Moves what was claimed, and accepts the batch. If its id is in use, nothing is moved. */
  Accepted takeOver(Batch batch) {
    List<ClaimedPath> taken = claims.stream().filter(claim -> !isInInbox(claim.place())).toList();
    if (taken.size() < paths.size()) {
      LOG.warn(
          "Batch '{}' copies files of the inbox and leaves them there, since they may have a writer that this process cannot see, or cannot be moved. Delete them once it is accepted.",
          id);
    }
    if (store.acceptedAs(id).isPresent()) {
      return upload.accept(batch);
    }
    String content = batch.input() + " " + ContentNotes.without(batch.content());
    refuseIfEarlierTryHoldsMore(content);
    if (taken.isEmpty()) {
      return upload.accept(batch);
    }
    store.backlog().admit(id);
    Map<String, FileStatus> read = new HashMap<>();
    for (ClaimedPath claim : taken) {
      if (!claim.isToBeMoved() && !upload.holdInPlace(claim.found())) {
        throw new Overtaken("Another try", id, null);
      }
      claim.entries().forEach((rest, status) -> read.put(claim.place() + rest, status));
    }
    upload.listTaken(id, content, read, checksums);
    try {
      taken.stream().filter(ClaimedPath::isToBeMoved).forEach(this::take);
      return upload.accept(batch);
    } catch (DeltaForgeException e) {
      boolean isRefusal = BatchAttempt.isRefusal(e);
      if ((isRefusal || upload.hasMetSeal()) && giveBack(taken)) {
        throw e;
      }
      String message =
          """
          %s
          The files from the inbox are safe in %s/%s. To go on, submit the same paths with \
          --id %s%s. Otherwise clean-up returns them to the inbox after a day."""
              .formatted(
                  e.getMessage(),
                  storage.location(),
                  upload.folder(),
                  id,
                  isRefusal
                      ? " and the option that lets them pass, or move them back and use a new id"
                      : "");
      throw e.reworded(message);
    }
  }

  /**
   * Undoes the moves of a batch that a guard or a seal kept out at its commit. Returns whether all
   * are back.
   */
  private boolean giveBack(List<ClaimedPath> taken) {
    try {
      return taken.stream().allMatch(it -> isInInbox(it.found()))
          && upload.release()
          && taken.stream().allMatch(it -> mover().moveIfFree(it.place(), it.found()));
    } catch (DeltaForgeException e) {
      LOG.warn("The files of batch '{}' could not be moved back. {}", id, e.getMessage());
      return false;
    }
  }

  private void take(ClaimedPath claim) {
    if (!upload.take(claim.found(), claim.name())) {
      throw claim.changed();
    }
    claim.checkTaken(storage);
  }

  /**
   * Throws if an earlier try at this id holds files that are not in this batch, unless it had read
   * the same lines. The producer may have used their names again, or a wildcard no longer finds
   * them. To accept the id would tell the producer that they are in.
   */
  private void refuseIfEarlierTryHoldsMore(String content) {
    for (Taken earlier : upload.findTaken(names::isOfBatch)) {
      if (!isClaimed(earlier.path())
          && TakenList.ofTaker(storage, earlier.path())
              .filter(it -> content.equals(it.content()))
              .isEmpty()) {
        throw new BatchRefusedException(
            ErrorCode.BAD_USAGE,
            """
            An earlier try at batch '%s' took files that this one leaves out, such as %s/%s. None \
            of the batch was accepted. To finish that try, name all its paths, without a wildcard, \
            and rename any of them that exists again. To give it up, use another id."""
                .formatted(id, storage.location(), earlier.path()));
      }
    }
  }

  private boolean isClaimed(String path) {
    return claims.stream().anyMatch(claim -> claim.found().equals(path));
  }

  /** A link is followed with this process's rights, which its maker may lack. */
  private void refuseLinks(String found, Map<String, FileStatus> entries) {
    boolean hasLink = entries.values().stream().anyMatch(it -> it.kind() == FileStatus.Kind.LINK);
    for (String path = Folders.parentOf(found); path.contains("/"); path = Folders.parentOf(path)) {
      hasLink |= storage.status(path).filter(it -> it.kind() == FileStatus.Kind.LINK).isPresent();
    }
    if (hasLink) {
      throw new BatchRefusedException(
          ErrorCode.BAD_USAGE,
          """
          A server takes only plain files and folders, but %s has a link in it or on the way to it. \
          None of the batch was accepted. Move the files there, or submit them to the store itself."""
              .formatted(found));
    }
  }

  /** A backup leaves out the links of a taken folder, and the rest is not the batch. */
  private void refuseIfPartlyLost(String found, Map<String, FileStatus> entries) {
    for (String listed : TakenList.listedUnder(storage, found)) {
      if (!entries.containsKey(listed.substring(found.length()))) {
        throw new BatchRefusedException(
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
    FileSources.checkClosed(
        storage, claims.stream().flatMap(claim -> claim.files().stream()).toList());
  }

  /** Returns where a path's files are: in the inbox, or where an earlier try took them. */
  private Optional<String> find(String path) {
    if (storage.stamp(path).isPresent()) {
      return Optional.of(path);
    }
    for (int looks = 1; ; looks++) {
      Optional<String> taken =
          upload.findTaken(name -> names.isOf(path, name)).stream().map(Taken::path).findFirst();
      // Files that clean-up takes away during a look seem unaccepted, since their list is gone.
      if (taken.isEmpty() || looks == MOST_LOOKS || storage.status(taken.get()).isPresent()) {
        return taken;
      }
    }
  }

  private static DeltaForgeException missing(String path) {
    return new BatchRefusedException(
        ErrorCode.NOT_FOUND,
        """
        The store has no %s. If an earlier try took it, repeat that try with its id and paths. \
        What was taken but never accepted is back in the inbox after a day, as unaccepted-…"""
            .formatted(path));
  }
}
