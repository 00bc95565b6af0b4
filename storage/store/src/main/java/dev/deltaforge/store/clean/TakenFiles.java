package dev.deltaforge.store.clean;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.store.io.FileStatus;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Inbox;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.metadata.BatchLog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Files and folders that an upload has taken from the inbox, and that may be the only copy.
 *
 * <p>Invariant: a taken file is deleted only if an accepted batch's {@link TakenList} names it and
 * it has not changed since. No taken folder is deleted recursively. All else goes back to the
 * inbox.
 */
public record TakenFiles(Storage storage, Inbox inbox, BatchLog batches) {
  private static final Logger LOG = LoggerFactory.getLogger(TakenFiles.class);
  private static final String TAKEN = "taken-";
  private static final String PUBLISHED = "published";
  private static final String FATE = "fate";
  private static final String CRC = ".crc";
  private static final Pattern RETURNED =
      Pattern.compile("(?s)unaccepted-[0-9]+-[0-9a-z]+-" + TAKEN + "(.*)");

  /** Returns those of a store, or nothing if its storage cannot take any. */
  public static Optional<TakenFiles> of(Storage storage, BatchLog batches) {
    return storage.inbox().map(inbox -> new TakenFiles(storage, inbox, batches));
  }

  /** Returns where an upload puts what it takes under this name. */
  public static String pathIn(String upload, String name) {
    return upload + "/" + TAKEN + name;
  }

  /** Returns whether a path within the store is something that was taken, or lies under it. */
  public static boolean isTaken(String path) {
    String[] names = path.split("/", 4);
    return names.length > 2 && names[0].equals(Folders.UPLOADS) && names[2].startsWith(TAKEN);
  }

  /**
   * Returns where the things lie now that were taken under such names, and not accepted. The last
   * to be taken comes first. It does not look in the caller's own upload.
   */
  public List<Taken> findUnaccepted(Predicate<String> names, String own) {
    List<String> uploads =
        SweepListings.numberedIn(storage, Folders.UPLOADS).stream()
            .filter(upload -> !upload.equals(own))
            .sorted(Comparator.comparingLong(Folders::numberIn).reversed())
            .toList();
    List<List<String>> listings = storage.listEach(uploads);
    List<Taken> found = new ArrayList<>();
    for (int i = 0; i < uploads.size(); i++) {
      String upload = uploads.get(i);
      List<String> held =
          listings.get(i).stream()
              .filter(it -> it.startsWith(TAKEN) && names.test(it.substring(TAKEN.length())))
              .toList();
      Set<String> accepted =
          held.isEmpty()
              ? Set.of()
              : TakenList.acceptedIn(storage, batches, upload).files().keySet();
      held.stream()
          .filter(it -> !accepted.contains(it))
          .forEach(it -> found.add(new Taken(it.substring(TAKEN.length()), upload + "/" + it)));
    }
    storage.list(Folders.INBOX).stream()
        .sorted(Comparator.reverseOrder())
        .map(RETURNED::matcher)
        .filter(entry -> entry.matches() && names.test(entry.group(1)))
        .forEach(
            entry -> found.add(new Taken(entry.group(1), Folders.INBOX + "/" + entry.group())));
    return found;
  }

  /**
   * What becomes of all that an upload took, if its own batch is refused. The first try to decide
   * wins, by creating a file whose size tells its choice.
   */
  public enum Fate {
    /** Another try may commit a batch that names the files where they are. */
    SHARED(0),
    /** No batch will name them there, so they may be moved. */
    RELEASED(1);

    private final int bytes;

    Fate(int bytes) {
      this.bytes = bytes;
    }

    /** Chooses this unless the other has been chosen, and returns whether it holds. */
    public boolean choose(Storage storage, String upload) {
      return storage.putIfAbsent(upload + "/" + FATE, new byte[bytes])
          || storage.confirm(() -> holdsFor(storage, upload));
    }

    public boolean holdsFor(Storage storage, String upload) {
      return storage.size(upload + "/" + FATE).orElse(-1) == bytes;
    }
  }

  /** A file or folder that was taken under this name, and where it lies now. */
  public record Taken(String name, String path) {}

  /** Returns those of the uploads that hold nothing from the inbox. */
  Set<String> holdingNothing(List<String> uploads) {
    List<List<String>> names = storage.confirm(() -> storage.listEach(uploads));
    return IntStream.range(0, uploads.size())
        .filter(i -> names.get(i).stream().noneMatch(name -> name.startsWith(TAKEN)))
        .mapToObj(uploads::get)
        .collect(Collectors.toSet());
  }

  /**
   * Marks a published batch's upload if it has no list, as those of 0.1 do not. Its files must go
   * back, but not as "unaccepted": to submit them again would undo the batches that came later.
   */
  void notePublished(String upload) {
    if (TakenList.acceptedIn(storage, batches, upload).equals(TakenList.NONE)) {
      storage.putIfAbsent(upload + "/" + PUBLISHED, new byte[1]);
    }
  }

  /**
   * Disposes of all that an upload took, once no run will read it, and returns the folder that is
   * left to delete. The upload is renamed first, so that nothing more can arrive in it.
   */
  Optional<String> vacate(String upload) {
    String sealed = Folders.UPLOADS + "/" + Folders.uniqueName(Folders.numberIn(upload));
    if (!inbox.move(upload, sealed)) {
      return Optional.empty();
    }
    if (storage.status(sealed).filter(it -> it.kind() == FileStatus.Kind.LINK).isPresent()) {
      return Optional.of(sealed);
    }
    boolean vacant = true;
    for (String taken : storage.confirm(() -> heldBy(sealed))) {
      vacant &= dispose(taken);
    }
    return vacant ? Optional.of(sealed) : Optional.empty();
  }

  /**
   * Deletes what was accepted of one taken file or folder, and moves the rest to the inbox. Returns
   * false if that is left to a later clean-up.
   */
  private boolean dispose(String taken) {
    try {
      return deleteOrReturn(taken);
    } catch (DeltaForgeException e) {
      // A producer's folder that we cannot empty or rename must not hold up all of clean-up.
      LOG.warn("Left {} to a later clean-up: {}", taken, e.getMessage());
      return false;
    }
  }

  private boolean deleteOrReturn(String taken) {
    String upload = Folders.parentOf(taken);
    String name = Folders.nameOf(taken);
    String pattern = "unaccepted-%s-" + TAKEN + "%s";
    TakenList accepted = TakenList.acceptedIn(storage, batches, upload);
    if (accepted.files().containsKey(name)) {
      deleteAccepted(upload, name, accepted);
      if (storage.confirm(() -> storage.status(taken)).isEmpty()) {
        return true;
      }
      // Under its old name, a retry would take the rest for the whole batch.
      pattern = "unaccepted-%s-rest-%s";
    } else if (accepted.equals(TakenList.UNREADABLE)) {
      pattern = "maybe-published-%s-%s";
    } else if (storage.confirm(() -> storage.status(upload + "/" + PUBLISHED)).isPresent()) {
      pattern = "published-%s-%s";
    }
    String returned =
        Folders.INBOX
            + "/"
            + pattern.formatted(Folders.nameOf(upload), name.substring(TAKEN.length()));
    storage.prepare(Folders.INBOX);
    boolean moved = inbox.move(taken, returned);
    if (moved) {
      LOG.warn("Files that no accepted batch has listed are back in the inbox, as {}", returned);
    }
    return moved;
  }

  private List<String> heldBy(String upload) {
    return SweepListings.filesBesides(Set.of(), storage, upload).stream()
        .filter(TakenFiles::isTaken)
        .toList();
  }

  private void deleteAccepted(String upload, String name, TakenList list) {
    Map<String, FileStatus> accepted = list.files();
    int start = upload.length() + 1;
    List<String> files = new ArrayList<>();
    List<String> folders = new ArrayList<>();
    storage.walk(
        upload + "/" + name,
        path ->
            accepted.containsKey(path.substring(start))
                || isMarker(path.substring(start), accepted),
        (path, now) -> {
          FileStatus read = accepted.get(path.substring(start));
          if (now.kind() == FileStatus.Kind.FOLDER) {
            folders.add(path);
          } else if (read != null
              ? list.isUnchanged(storage, upload, path.substring(start), now)
              : now.bytes() == 0 || path.endsWith(CRC)) {
            files.add(path);
          }
        });
    storage.delete(files);
    folders.forEach(inbox::deleteIfEmpty);
  }

  /**
   * Hadoop and Spark leave an empty {@code _SUCCESS} and checksum files beside their output. These
   * say nothing without that output, and would otherwise come back after every batch.
   */
  private static boolean isMarker(String path, Map<String, FileStatus> accepted) {
    String name = Folders.nameOf(path);
    if (name.matches("\\..+\\.crc")) {
      name = name.substring(1, name.length() - CRC.length());
    }
    return name.equals("_SUCCESS") || accepted.containsKey(Folders.parentOf(path) + "/" + name);
  }
}
