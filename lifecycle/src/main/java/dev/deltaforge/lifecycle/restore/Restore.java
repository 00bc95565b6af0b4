package dev.deltaforge.lifecycle.restore;

import dev.deltaforge.errors.Damage;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.lifecycle.BackupCheck;
import dev.deltaforge.lifecycle.deploy.DeploymentCatchUp;
import dev.deltaforge.lifecycle.deploy.Jobs;
import dev.deltaforge.store.Limits;
import dev.deltaforge.store.ReplayPin;
import dev.deltaforge.store.RestoreFence;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.Succession;
import dev.deltaforge.store.io.FolderCopier;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.metadata.Registry;
import java.time.Duration;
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
 * Restores a backup to a place, and catches up with the store that it was made of. A restore that
 * was killed goes on when it is repeated, and one that has ended takes in what the old store has
 * accepted since. No other process may use the restored store meanwhile.
 */
public record Restore(Store backup, String location) {
  static final int THREADS = Runtime.getRuntime().availableProcessors();

  private static final Logger LOG = LoggerFactory.getLogger(Restore.class);
  private static final int MOST_CHECKS = 100;
  private static final String NO_CATCH_UP = Folders.LOGS + "/no-catch-up";

  /**
   * What the operator adds to a catch-up.
   *
   * @param filesOf returns by a batch's id where its producer's files are
   * @param skipped the ids of the batches to leave out
   * @param recordBudget the CPU time for one record, if a replay has to run the job
   */
  public record Options(
      Function<String, Optional<String>> filesOf,
      Set<String> skipped,
      Optional<Duration> recordBudget) {
    public Options(Function<String, Optional<String>> filesOf, Set<String> skipped) {
      this(filesOf, skipped, Optional.empty());
    }
  }

  /** How a store was caught up. */
  public enum Method {
    /** It has the old store's whole history: its versions, pins and saved answers too. */
    COPY,
    /** It has the backup's versions, and the old store's batches and deployments. */
    REPLAY
  }

  /** Returns whether the operator has chosen to do without all that followed a store's backup. */
  public static boolean forgoesCatchUp(Store restored) {
    return restored.storage().size(NO_CATCH_UP).isPresent();
  }

  /**
   * Describes each batch, and each change of job or connector, that a restored store lacks, as it
   * is found, so that one damaged log does not hide the other.
   */
  public static void findLacking(Store old, Store restored, Consumer<String> lacking) {
    try {
      Divergence.between(old, restored)
          .missing()
          .forEach(it -> lacking.accept("batch '" + it.id() + "'"));
    } finally {
      new DeploymentCatchUp(old, restored).missing().ifPresent(lacking);
    }
    Registry own = restored.consumers().registry();
    // A store that was opened once, as for a rehearsal, catches up without following.
    if (restored.succession().followed().isPresent() || own.hasCaughtUp(restored.identity())) {
      own.changedSinceCatchUp(old.consumers().registry(), restored.identity())
          .forEach(key -> lacking.accept("a change to the connector " + key));
    }
  }

  /** Restores the backup alone, and records that this is meant. */
  public void withoutCatchUp() {
    if (ifRestored(Store::id).isEmpty()) {
      copy(backup, copy -> {});
    } else {
      LOG.warn("{} was restored before, and keeps all that it has got since.", location);
    }
    try (Store restored = Store.open(Storage.at(location))) {
      restored.storage().putIfAbsent(NO_CATCH_UP, new byte[0]);
      restored.succession().stopFollowing();
    }
  }

  /** Restores the backup with all that {@code old} has accepted since, or says what is lacking. */
  public Method catchUpFrom(Store damaged, Options options) {
    Store old = damaged.withFilesFrom(backup, backedUp(Folders.JOBS, Folders.IDS), folder -> false);
    List<String> markers = new ArrayList<>();
    Method method =
        copyOrReplay(
            old, damaged, options, it -> markers.addAll(new RestoreFence(it).beginCatchUp()));
    try (Store restored = Store.open(Storage.at(location))) {
      if (restored.succession().followed().isPresent()) {
        restored.succession().follow(old);
      }
      restored.history().copyAnswersFrom(old);
      restored.storage().delete(List.of(NO_CATCH_UP));
      if (new RestoreFence(restored).wasOpened()) {
        restored.succession().stopFollowing();
      }
      restored.storage().delete(markers);
    }
    return method;
  }

  /** Calls {@code begin} with the restored store before its logs change. */
  private Method copyOrReplay(Store old, Store damaged, Options options, Consumer<Store> begin) {
    checkFollowsBackup(old, options);
    // A copy would take the place of versions that readers may have seen, or write files again
    // whose deletes are on their way. A replay accepts no file that clean-up has given up.
    boolean mayCopy = ifRestored(it -> mayReplaceLogs(it, old)).orElse(true);
    Optional<Store> whole =
        mayCopy && options.skipped().isEmpty() && old.partitions() == backup.partitions()
            ? repaired(damaged)
            : Optional.empty();
    // The check took long, so the restored store is looked at again.
    if (whole.isPresent() && ifRestored(restored -> isUnused(restored, old)).orElse(true)) {
      copy(whole.get(), begin.andThen(copy -> copy.succession().follow(old)));
      try (Store restored = Store.open(Storage.at(location))) {
        takeConnectors(restored.consumers().registry(), restored);
      }
      return Method.COPY;
    }
    try (ReplayPin unused = damaged.history().pinForReplay()) {
      replay(old, options, begin);
    }
    return Method.REPLAY;
  }

  private boolean mayReplaceLogs(Store restored, Store old) {
    boolean isUnused = isUnused(restored, old);
    // An earlier release, or a killed command, may have opened it and left no record of that.
    if (restored.succession().followed().isEmpty()) {
      restored.succession().stopFollowing();
    }
    return isUnused && new RestoreFence(restored).mayReplaceLogs();
  }

  private void replay(Store old, Options options, Consumer<Store> begin) {
    Jobs.checkJars(old);
    // Read before the batches, so that the plan has all that this version reflects.
    Published published = Published.by(old);
    ReplayPlan plan = new ReplayPlan(backup, old, published, options);
    Optional<List<ReplayPlan.Step>> resumed = ifRestored(plan::remainingFor);
    List<ReplayPlan.Step> steps = resumed.orElseGet(() -> plan.remainingFor(backup));
    if (resumed.isEmpty()) {
      copy(backup, begin.andThen(copy -> copy.succession().follow(old)));
    }
    // These batches were acknowledged, so none may be turned away.
    Limits limits = Limits.ofThisProcess().withBacklog(Long.MAX_VALUE);
    try (Store restored = Store.open(Storage.at(location), limits)) {
      begin.accept(restored);
      Succession succession = restored.succession();
      if (succession.succeedsFenced(old)) {
        throw refusal("A cluster has begun to serve %s.".formatted(location));
      }
      succession.replayAfter(restored.accepted());
      // It may have taken a batch since it was checked.
      var unused = isUnused(restored, old);
      // A store that was opened is closed only while it is given older batches.
      if (!steps.isEmpty() || succession.followed().isPresent()) {
        succession.follow(old);
      }
      if (!steps.isEmpty()) {
        restored.sources().beginReplayOf(old);
      }
      new Replay(backup, old, published, restored, options).run(steps);
      takePositions(old, restored);
      takeConnectors(old.consumers().registry(), restored);
      restored.history().copyRetentionFrom(old);
    }
  }

  private void takePositions(Store old, Store restored) {
    long accepted = old.accepted();
    if (Divergence.hasLostIds(old, backup)) {
      // Any source that has moved may have had batches among those whose ids are lost.
      restored.sources().beginReplayOf(old);
      return;
    }
    Divergence divergence = Divergence.between(old, restored);
    long replayed =
        divergence.missing().stream().mapToLong(it -> it.number() - 1).min().orElse(accepted);
    List<String> skipped =
        divergence.ofRestored().stream().filter(Divergence::isSkipped).map(it -> it.id()).toList();
    restored.sources().endReplayOf(old, replayed, skipped);
  }

  private void takeConnectors(Registry after, Store restored) {
    Registry before = backup.consumers().registry();
    if (restored.hasEarlierFormat() && before.specs().equals(after.specs())) {
      return; // A write would shut out the earlier release.
    }
    restored
        .consumers()
        .update(own -> own.withConnectorsChanged(before, after, restored.identity()));
  }

  private void checkFollowsBackup(Store old, Options options) {
    String oldLocation = old.storage().location();
    if (!old.id().equals(backup.id())) {
      throw refusal("%s is no backup of %s.".formatted(backup.storage().location(), oldLocation));
    }
    checkIds(old);
    Divergence later = Divergence.between(old, backup);
    if (!later.ofRestored().isEmpty()) {
      throw refusal(
          "The backup has batch '%s', which is not in the history of %s. Name the store that the backup was made of, or use --no-catch-up."
              .formatted(later.ofRestored().get(0).id(), oldLocation));
    }
    if (old.history().hasIdsOfAnotherHistory()) {
      throw refusal(
          "The backup has batches that another copy accepted, and %s did not. Name the store that the backup was made of, or use --no-catch-up."
              .formatted(oldLocation));
    }
    for (String id : options.skipped()) {
      if (later.ofOld().stream().noneMatch(receipt -> receipt.id().equals(id))) {
        throw refusal("%s has accepted no batch '%s' since the backup.".formatted(oldLocation, id));
      }
    }
  }

  private void checkIds(Store old) {
    try {
      old.history().checkIdsSince(backup);
    } catch (DamagedFileException e) {
      if (!e.path().startsWith(Folders.IDS + "/") || backup.storage().size(e.path()).isPresent()) {
        throw e;
      }
      throw refusal(
          """
          %s It had ids of batches that followed the backup, up to input version %d. Copy it to %s \
          from a newer backup. Or add --skip-lost-ids, which leaves those batches out and replays the \
          later ones. Producers must then send all since the backup again, in order and under new ids."""
              .formatted(e.getMessage(), old.history().lastArchived(), old.storage().location()));
    }
  }

  /** Throws if the store has a history of its own, and returns whether it has published nothing. */
  private boolean isUnused(Store restored, Store old) {
    if (!restored.isRestoredFrom(backup) || restored.identity().equals(old.identity())) {
      throw refusal(
          "%s holds the old store, or a copy that `restore` did not make. Restore to an empty place."
              .formatted(location));
    }
    Divergence divergence = Divergence.between(old, restored);
    Optional<String> own =
        divergence
            .firstOwnBatch()
            .map(it -> "batch '" + it.id() + "'")
            .or(new DeploymentCatchUp(old, restored)::own);
    if (own.isPresent()) {
      throw refusal(
          "%s has %s, which %s does not have at that place in its history. Restore to another place."
              .formatted(location, own.get(), old.storage().location()));
    }
    return divergence.ofRestored().isEmpty() && restored.mayBeUnusedBackup();
  }

  /** Returns the old store with the backup's files laid over it, if that is whole. */
  private Optional<Store> repaired(Store old) {
    try {
      try {
        return Optional.of(checked(old, Set.of()));
      } catch (DeltaForgeException e) {
        Damage.require(e);
        Store withoutState = checked(old, Set.of(Folders.STATE));
        LOG.warn("{} The restored store has no tables until `run --mode full`.", e.getMessage());
        return Optional.of(withoutState);
      }
    } catch (DeltaForgeException e) {
      Damage.require(e);
      LOG.warn(
          "The backup cannot make the old store whole, so its batches are replayed. {}",
          e.getMessage());
      return Optional.empty();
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
    Set<String> needed = view.atHead(head -> view.inventory().files());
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
