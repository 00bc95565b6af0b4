package dev.deltaforge.lifecycle.restore;

import dev.deltaforge.errors.Damage;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.Usage;
import dev.deltaforge.lifecycle.BackupCheck;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.clean.ReservedSpace;
import dev.deltaforge.store.io.FileStatus;
import dev.deltaforge.store.io.FolderCopier;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * Puts a backup's files in the place of those that a store has lost, while the store is in use. A
 * path names the same bytes in a store and in all its copies, so no reader can tell.
 */
public final class FileRepair {
  private static final List<String> FOLDERS =
      List.of(
          Folders.LOGS, Folders.UPLOADS, Folders.INPUT, Folders.STATE, Folders.IDS, Folders.JOBS);

  private static final Pattern IN_REGISTER = Pattern.compile("[^/]+/(upkeep|deployment)/.*");

  private final Store store;
  private final Storage storage;
  private final SortedSet<String> lost = new TreeSet<>();

  /** {@code damaged} are files that are there, but fail their checksums. */
  public FileRepair(Store store, Collection<String> damaged) {
    this.store = store;
    storage = store.storage();
    damaged.forEach(file -> lost.add(Folders.checkInside(file)));
    List<String> files = new ArrayList<>();
    FOLDERS.forEach(folder -> addFilesUnder(folder, files));
    lost.addAll(storage.each(files, file -> isOutOfReach(file) ? file : ""));
    lost.remove("");
  }

  /** Returns the files that are still lost. */
  public SortedSet<String> lost() {
    findMissing();
    return lost;
  }

  /** Returns the files that it has put back. */
  public List<String> fetchFrom(Store backup) {
    Usage.require(
        backup.id().equals(store.id()) && !backup.identity().equals(store.identity()),
        "%s is no backup of %s. Nothing was changed."
            .formatted(backup.storage().location(), storage.location()));
    List<String> fetched = new ArrayList<>();
    Map<Store, Soundness> checks = new HashMap<>();
    Supplier<Soundness> ofBackup = () -> checks.computeIfAbsent(backup, Soundness::of);
    // A manifest or a log entry that is back may name further files that are missing.
    for (int before = -1; before < fetched.size(); ) {
      before = fetched.size();
      for (String file : List.copyOf(lost())) {
        Optional<String> copy =
            fetched.contains(file) ? Optional.empty() : copyOf(file, backup, ofBackup);
        if (copy.isPresent()) {
          FolderCopier.replaceFile(backup.storage(), copy.get(), storage, file);
          lost.remove(file);
          fetched.add(file);
        }
      }
    }
    return fetched;
  }

  /** Returns the path of a whole copy in the backup, which may have caught a file half written. */
  private Optional<String> copyOf(String file, Store backup, Supplier<Soundness> ofBackup) {
    if (file.startsWith(Folders.LOGS)) {
      return store.entryIn(backup, file);
    }
    OptionalLong size = backup.storage().size(file);
    boolean isWhole =
        size.isPresent()
            && !ofBackup.get().damaged.contains(file)
            && (ofBackup.get().checked.contains(file) || size.equals(storage.size(file)));
    return Optional.of(file).filter(any -> isWhole);
  }

  /**
   * Deletes the files that are out of reach, which runs and restores would wait for. A log's entry
   * is emptied instead, since whoever last saw the one before it would take a hole for the end.
   */
  public void giveUp() {
    List<String> gone = lost.stream().filter(this::isOutOfReach).toList();
    storage.delete(
        gone.stream().filter(it -> !it.startsWith(Folders.LOGS) || isFiller(it)).toList());
    gone.stream().filter(this::mayBeEmptied).forEach(it -> FolderCopier.emptyFile(storage, it));
  }

  /**
   * Nothing can be salvaged without a register's last entry, so that one's disks are awaited for
   * good.
   */
  private boolean mayBeEmptied(String file) {
    if (!file.startsWith(Folders.LOGS) || !Folders.nameOf(file).matches("[0-9]{1,18}")) {
      return false;
    } else if (!IN_REGISTER.matcher(file).matches()) {
      return true;
    }
    String epoch = Folders.parentOf(file);
    String next = "/" + (Long.parseLong(Folders.nameOf(file)) + 1);
    return storage.size(epoch + next).isPresent()
        || storage.size(Folders.parentOf(epoch) + next + next).isPresent();
  }

  /** The reserve of room, or a file that some writer has staged. */
  private static boolean isFiller(String file) {
    return file.equals(ReservedSpace.PATH) || file.contains("/.");
  }

  /** A lost file's disks may yet return, so it must not be replaced by a damaged copy. */
  private record Soundness(Set<String> checked, Set<String> damaged) {
    static Soundness of(Store backup) {
      BackupCheck.Findings found = BackupCheck.findingsIn(backup, backup);
      if (!found.fatal().isEmpty()) {
        throw new DamagedFileException(
            found.fatal().get(0),
            "That is the backup's copy. Nothing was changed. Use another backup.");
      }
      return new Soundness(
          BackupCheck.filesOf(backup),
          Set.copyOf(found.partial().stream().map(DamagedFileException::path).toList()));
    }
  }

  /** Returns whether a file lists others. Only the last entry of a register is ever read. */
  static boolean isList(String file) {
    return file.endsWith(Folders.MANIFEST)
        || (file.startsWith(Folders.LOGS)
            && !isFiller(file)
            && !IN_REGISTER.matcher(file).matches());
  }

  /** Without all its manifests and log entries, the store cannot say what it needs. */
  private void findMissing() {
    if (lost.stream().anyMatch(it -> isList(it) && isOutOfReach(it))) {
      return;
    }
    Damage.foundBy(
            () -> {
              List<String> needed = List.copyOf(BackupCheck.filesOf(store));
              Set<String> missing = new TreeSet<>(storage.each(needed, it -> isGone(it) ? it : ""));
              // Clean-up may have taken some since.
              missing.retainAll(BackupCheck.filesOf(store));
              lost.addAll(missing);
            })
        .ifPresent(
            damage -> {
              if (!(damage instanceof DamagedFileException manifest)) {
                throw damage;
              }
              lost.add(manifest.path());
            });
  }

  private boolean isGone(String file) {
    OptionalLong size = storage.size(file);
    return size.isEmpty() || (file.startsWith(Folders.LOGS) && size.getAsLong() == 0);
  }

  private boolean isOutOfReach(String file) {
    return !storage.isInReach(file)
        && storage.size(file).isPresent()
        && !storage.isUnfinished(file);
  }

  private void addFilesUnder(String folder, List<String> files) {
    List<String> folders = new ArrayList<>();
    storage.describeEach(
        folder,
        name -> true,
        (name, status) ->
            (status.kind() == FileStatus.Kind.FOLDER ? folders : files).add(folder + "/" + name));
    folders.forEach(inner -> addFilesUnder(inner, files));
  }
}
