package dev.deltaforge.lifecycle.restore;

import dev.deltaforge.errors.Damage;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.lifecycle.BackupCheck;
import dev.deltaforge.lifecycle.deploy.DeploymentCatchUp;
import dev.deltaforge.store.RestoreFence;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.FolderCopier;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores a backup to a place, and catches up with the store that it was made of by copying that
 * store. A restore that was killed goes on when it is repeated, and one that has ended takes in
 * what the old store has accepted since. No other process may use the restored store meanwhile.
 */
public record Restore(Store backup, String location) {

  private static final Logger LOG = LoggerFactory.getLogger(Restore.class);
  private static final int MOST_CHECKS = 100;
  private static final int MOST_NAMED = 20;
  private static final String NO_CATCH_UP = Folders.LOGS + "/no-catch-up";

  /** Returns whether the operator has chosen to do without all that followed a store's backup. */
  public static boolean forgoesCatchUp(Store restored) {
    return restored.storage().size(NO_CATCH_UP).isPresent();
  }

  /** Restores the backup alone, and records that this is meant. */
  public void withoutCatchUp() {
    if (ifRestored(Store::id).isEmpty()) {
      copy(backup, copy -> {});
    } else {
      LOG.warn("{} was restored before, and keeps all that it has got since.", location);
    }
    try (Store restored = Store.open(Storage.at(location))) {
      forgoCatchUp(restored);
      restored.succession().stopFollowing();
    }
  }

  static void forgoCatchUp(Store restored) {
    restored.storage().putIfAbsent(NO_CATCH_UP, new byte[0]);
  }

  /**
   * Catches up if it can. Otherwise it restores the backup alone, which still takes no batch of its
   * own, and returns what that lacks.
   */
  public Optional<Salvage.Report> catchUpOrSalvage(Store old, Path folder) {
    Salvage.prepare(folder);
    return catchUpOrRestoreBackup(old) ? Optional.empty() : Optional.of(salvage(old, folder));
  }

  /** Restores the backup with all that {@code old} has accepted since, or says what is lacking. */
  public void catchUpFrom(Store old) {
    tryCatchUp(old).ifPresent(obstacle -> refuseCopy(withIdsAndJobs(old), obstacle));
  }

  /**
   * As {@link #catchUpFrom}, but it restores the backup alone if the old store cannot be copied.
   * Returns whether it has caught up.
   */
  boolean catchUpOrRestoreBackup(Store old) {
    Optional<String> obstacle = tryCatchUp(old);
    if (obstacle.isPresent()) {
      LOG.warn("{}", obstacle.get());
      restoreBackupFollowing(old, copy -> {});
    }
    return obstacle.isEmpty();
  }

  /** Lists and writes out what the restored store lacks. */
  Salvage.Report salvage(Store old, Path folder) {
    Set<String> needed = new HashSet<>(backedUp(Folders.JOBS, Folders.IDS));
    Damage.unlessDamaged(() -> neededBy(old, Set.of())).ifPresent(needed::addAll);
    Store readable = old.withFilesFrom(backup, needed, path -> false);
    try (Store restored = Store.open(Storage.at(location))) {
      var unused = Damage.foundBy(() -> takeAnswers(readable, restored));
      return new Salvage(readable, restored, folder).run();
    }
  }

  /** Returns whether the old store has the ids that show the backup to be of its own history. */
  boolean isComparableTo(Store old) {
    return Damage.foundBy(() -> withIdsAndJobs(old).history().notSharedWith(backup)).isEmpty();
  }

  /** Returns the old store with the ids and the jars that the backup has. */
  Store withIdsAndJobs(Store old) {
    return old.withFilesFrom(backup, backedUp(Folders.JOBS, Folders.IDS), path -> false);
  }

  /** Returns why the restored store cannot get all that the old one has, if it cannot. */
  private Optional<String> tryCatchUp(Store damaged) {
    Store old = withIdsAndJobs(damaged);
    String oldLocation = old.storage().location();
    if (!old.id().equals(backup.id())) {
      throw refusal("%s is no backup of %s.".formatted(backup.storage().location(), oldLocation));
    } else if (!isComparableTo(damaged)) {
      return Optional.of(
          "%s has lost ids of batches that the backup lacks.".formatted(oldLocation));
    }
    checkFollowsBackup(old);
    List<String> markers = new ArrayList<>();
    Consumer<Store> begin = it -> markers.addAll(new RestoreFence(it).beginCatchUp());
    Optional<String> obstacle = copyWhole(old, damaged, begin);
    if (obstacle.isPresent()) {
      // With nothing to add, it does not matter what stands in the way of a copy.
      if (!lacking(old).isEmpty()) {
        return obstacle;
      }
      restoreBackupFollowing(old, begin);
    }
    try (Store restored = Store.open(Storage.at(location))) {
      begin.accept(restored);
      takeAnswers(old, restored);
      restored.storage().delete(List.of(NO_CATCH_UP));
      if (new RestoreFence(restored).wasOpened()) {
        restored.succession().stopFollowing();
      }
      restored.storage().delete(markers);
    }
    return Optional.empty();
  }

  /** Calls {@code begin} with the restored store before its logs change. */
  private Optional<String> copyWhole(Store old, Store damaged, Consumer<Store> begin) {
    // A copy would take the place of versions that readers may have seen, or write files again
    // whose deletes are on their way.
    Optional<String> used =
        Optional.of(
            "%s has been opened for batches, run or cleaned, so it cannot be copied over. Restore to another place."
                .formatted(location));
    if (!ifRestored(it -> mayReplaceLogs(it, old)).orElse(true)) {
      return used;
    } else if (old.history().hasLostEntries()) {
      return Optional.of(
          "The old store has lost entries of its batch log. `repair --from` fetches those that the backup has.");
    } else if (old.partitions() != backup.partitions()) {
      return Optional.of(
          "The backup has other partitions, so nothing can be added to it. Pause the producers, and make it again.");
    }
    Store whole;
    try {
      whole = repaired(damaged);
    } catch (DeltaForgeException e) {
      Damage.require(e);
      return Optional.of("The backup cannot make the old store whole. " + e.getMessage());
    }
    // The check took long, so the restored store is looked at again.
    if (!ifRestored(it -> isUnused(it, old)).orElse(true)) {
      return used;
    }
    copy(whole, begin.andThen(copy -> copy.succession().follow(old)));
    return Optional.empty();
  }

  private boolean mayReplaceLogs(Store restored, Store old) {
    boolean isUnused = isUnused(restored, old);
    // An earlier release, or a killed command, may have opened it and left no record of that.
    if (restored.succession().followed().isEmpty()) {
      restored.succession().stopFollowing();
    }
    return isUnused && new RestoreFence(restored).mayReplaceLogs();
  }

  private void restoreBackupFollowing(Store old, Consumer<Store> begin) {
    if (ifRestored(Store::id).isEmpty()) {
      copy(backup, begin.andThen(copy -> copy.succession().follow(old)));
    }
  }

  private static void takeAnswers(Store old, Store restored) {
    if (restored.succession().followed().isPresent()) {
      restored.succession().follow(old);
    }
    restored.history().copyAnswersFrom(old);
  }

  private List<String> lacking(Store old) {
    Function<Store, List<String>> find =
        copy -> {
          List<String> found = new ArrayList<>();
          Divergence.findLacking(old, copy, found::add);
          return found;
        };
    return ifRestored(find).orElseGet(() -> find.apply(backup));
  }

  private void refuseCopy(Store old, String obstacle) {
    List<String> lacking = Damage.unlessDamaged(() -> lacking(old)).orElse(List.of());
    Stream<String> named = lacking.stream().limit(MOST_NAMED);
    if (lacking.size() > MOST_NAMED) {
      named =
          Stream.concat(named, Stream.of("and %,d more".formatted(lacking.size() - MOST_NAMED)));
    }
    throw new DeltaForgeException(
        ErrorCode.BAD_USAGE,
        """
        %s
        So nothing was copied%s
        To go on all the same, add --salvage DIR. That restores the backup, lists all that must be \
        sent again, and writes what is readable of it to DIR."""
            .formatted(
                obstacle,
                lacking.isEmpty()
                    ? "."
                    : ". These would be lacking: " + String.join(", ", named.toList()) + "."));
  }

  private void checkFollowsBackup(Store old) {
    List<Receipt> own = Divergence.lacking(backup, old);
    if (!own.isEmpty()) {
      throw refusal(
          "The backup has batch '%s', which is not in the history of %s. Name the store that the backup was made of, or use --no-catch-up."
              .formatted(own.get(0).id(), old.storage().location()));
    }
  }

  /** Throws if the store has a history of its own, and returns whether it has published nothing. */
  private boolean isUnused(Store restored, Store old) {
    if (!restored.isRestoredFrom(backup) || restored.identity().equals(old.identity())) {
      throw refusal(
          "%s holds the old store, or a copy that `restore` did not make. Restore to an empty place."
              .formatted(location));
    }
    Optional<String> own =
        Divergence.lacking(restored, old).stream()
            .findFirst()
            .map(it -> "batch '" + it.id() + "'")
            .or(new DeploymentCatchUp(old, restored)::own);
    if (own.isPresent()) {
      throw refusal(
          "%s has %s, which %s does not have at that place in its history. Restore to another place."
              .formatted(location, own.get(), old.storage().location()));
    }
    return restored.mayBeUnusedBackup();
  }

  /** Returns the old store with the backup's files laid over it, or throws if that is not whole. */
  private Store repaired(Store old) {
    try {
      return checked(old, Set.of());
    } catch (DeltaForgeException e) {
      Damage.require(e);
      Store withoutState = checked(old, Set.of(Folders.STATE));
      LOG.warn("{} The restored store has no tables until `run --mode full`.", e.getMessage());
      return withoutState;
    }
  }

  /** The old store may still be served, and what its clean-up takes meanwhile is no damage. */
  private Store checked(Store old, Set<String> leftOut) {
    for (int checks = 0; checks < MOST_CHECKS; checks++) {
      long head = old.head().number();
      long oldest = old.kept().oldest();
      try {
        return overlaid(old, leftOut);
      } catch (DeltaForgeException e) {
        if (old.head().number() == head && old.kept().oldest() == oldest) {
          throw e;
        } else if (e instanceof DamagedFileException damage && isStillNeeded(damage.path(), old)) {
          throw e;
        }
        LOG.warn("The old store has moved on, so it is checked again.");
      }
    }
    throw new DeltaForgeException(
        ErrorCode.UNAVAILABLE,
        "%s changes faster than it can be checked, so nothing was restored. Pause its producers, and repeat the command."
            .formatted(old.storage().location()));
  }

  private boolean isStillNeeded(String file, Store old) {
    return neededBy(old, Set.of()).contains(file);
  }

  /** A file that is damaged in the backup is tried again from the old store. */
  private Store overlaid(Store old, Set<String> leftOut) {
    Set<String> hidden = new HashSet<>(leftOut);
    while (true) {
      Store whole = null;
      BackupCheck.Findings found;
      try {
        whole = old.withFilesFrom(backup, neededBy(old, hidden), hidden::contains);
        found = BackupCheck.findingsIn(whole, whole);
      } catch (DamagedFileException e) {
        found = new BackupCheck.Findings(List.of(e), List.of());
      }
      List<String> inBoth =
          Stream.concat(found.fatal().stream(), found.partial().stream())
              .map(DamagedFileException::path)
              .filter(
                  it ->
                      !it.startsWith(Folders.LOGS)
                          && backup.storage().size(it).isPresent()
                          && old.storage().size(it).isPresent())
              .toList();
      if (!hidden.addAll(inBoth)) {
        found.requireRestorable();
        return whole;
      }
    }
  }

  /** The manifests that list the files may themselves have to come from the backup. */
  private Set<String> neededBy(Store old, Set<String> hidden) {
    Store view = old.withFilesFrom(backup, Set.of(), hidden::contains);
    Set<String> needed = BackupCheck.filesOf(view);
    // A log's entry may differ from the backup's of that name. `repair` knows when it does not.
    needed.removeIf(it -> it.startsWith(Folders.LOGS));
    needed.addAll(backedUp(Folders.JOBS));
    return needed;
  }

  private List<String> backedUp(String... folders) {
    return Stream.of(folders)
        .flatMap(folder -> backup.storage().list(folder).stream().map(name -> folder + "/" + name))
        .toList();
  }

  private void copy(Store source, Consumer<Store> beforeInstall) {
    try (Storage target = Storage.at(location)) {
      Optional<List<Long>> before = ifRestored(Store::position);
      source.restoreTo(
          target,
          backup,
          copy -> {
            BackupCheck.ofRestore(copy, source);
            if (!ifRestored(Store::position).equals(before)) {
              throw refusal(
                  "%s was used during the restore. Leave it alone, and repeat the command."
                      .formatted(location));
            }
            beforeInstall.accept(copy);
            if (new RestoreFence(copy).wasOpened()) {
              copy.succession().stopFollowing();
              throw refusal(
                  "%s was opened for batches during the restore. Repeat the command."
                      .formatted(location));
            }
          });
    }
  }

  private <T> Optional<T> ifRestored(Function<Store, T> look) {
    try (Storage target = Storage.at(location)) {
      FolderCopier.requireNoDeleteUnderWay(target);
      if (!Store.exists(target)) {
        return Optional.empty();
      }
    }
    try (Store restored = Store.open(Storage.at(location))) {
      if (!restored.isRestoredFrom(backup) && !isUnusedCopyOfBackup(restored)) {
        throw refusal(
            "%s holds a store that was not restored from this backup. Restore to an empty place."
                .formatted(location));
      }
      return Optional.of(look.apply(restored));
    }
  }

  /** The command {@code backup} makes such a copy, which has no mark. */
  private boolean isUnusedCopyOfBackup(Store store) {
    return store.id().equals(backup.id())
        && !store.identity().equals(backup.identity())
        && store.cameFromBackup()
        && store.mayBeUnusedBackup()
        && store.head().id().equals(backup.head().id())
        && store.accepted() == backup.accepted();
  }

  private static DeltaForgeException refusal(String message) {
    return new DeltaForgeException(ErrorCode.BAD_USAGE, message + " Nothing was changed.");
  }
}
