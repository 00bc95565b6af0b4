package dev.deltaforge.store;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.DiskFullException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.Usage;
import dev.deltaforge.store.clean.ReservedSpace;
import dev.deltaforge.store.clean.TakenFiles;
import dev.deltaforge.store.io.FileStatus;
import dev.deltaforge.store.io.FileStatus.Kind;
import dev.deltaforge.store.io.FolderCopier;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Privacy;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.log.LogStore;
import dev.deltaforge.store.metadata.ArchivedIds;
import dev.deltaforge.store.metadata.BatchLog;
import dev.deltaforge.store.metadata.CopiedLogs;
import dev.deltaforge.store.metadata.FullVersions;
import dev.deltaforge.store.metadata.RetentionState;
import dev.deltaforge.store.metadata.StoreLogs;
import dev.deltaforge.store.model.Version;
import java.nio.charset.StandardCharsets;
import java.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Copies a store that is being written to: the logs first, and then the files that they name.
 *
 * <p>A pin keeps the files of versions, but not pending batches or archived ids. So clean-up is
 * halted while those and the logs are copied. One that began earlier deletes only batches that the
 * copied versions reflect. If it archives ids, or the halt lapses, they are copied again, which
 * costs only what is new. The logs are installed last: a copy is whole, or no store.
 *
 * @param check reads the files of the copy, just before that becomes a store
 */
record Backup(
    Store store,
    StoreLogs logs,
    Storage target,
    CopiedLogs copy,
    Clock clock,
    Consumer<Store> check,
    Optional<Repartitioning> repartitioning) {
  private static final int ATTEMPTS = 1000;

  /** Is in the target while one backup writes to it, and keeps all others out. */
  private static final String UNFINISHED = "backup-under-way";

  private static final List<String> FILES_OF_VERSIONS = List.of(Folders.INPUT, Folders.STATE);

  /**
   * First copies without a pin, so that a store which nobody writes to, such as a backup, is only
   * read. If the store moves on meanwhile, it is pinned, and the copy is brought up to date.
   */
  Version make() {
    FolderCopier copier = begin();
    return store
        .damagedBodies()
        .noting(() -> copyAtRest(copier).orElseGet(() -> copyPinned(copier)));
  }

  /**
   * As {@link #make}, but it keeps the files that an earlier restore has copied. If that one ended,
   * its store stays whole throughout: files are only added, and the logs are replaced last.
   * Clean-up later deletes the files that only the earlier logs named.
   *
   * @param mark names the empty file that lets a repeat replace the target's logs
   */
  Version restore(String mark) {
    target.prepare("");
    List<String> names = target.list("");
    if (!names.contains(mark) && !names.stream().allMatch(name -> name.startsWith("."))) {
      throw notEmpty();
    }
    FolderCopier.requireNoDeleteUnderWay(target);
    target.putIfAbsent(mark, new byte[0]);
    Optional<String> installed = LogStore.of(target).home();
    if (installed.isEmpty()) {
      target.delete(List.of(Folders.LOGS));
      target.drawFilePrefix();
    }
    // These are the homes of unfinished copies of the logs.
    target.delete(
        names.stream()
            .filter(
                name -> name.matches("(\\.new|logs)-.*") && !installed.equals(Optional.of(name)))
            .toList());
    List<String> fences = new ArrayList<>();
    try {
      FolderCopier copier =
          makeFolders(installed.map(home -> fenceEarlierCopy(fences)), /* ownsTarget= */ false);
      return copyAtRest(copier).orElseGet(() -> copyPinned(copier));
    } catch (DiskFullException e) {
      // Only clean-up can make the room for another try. But replaced logs must never clean up.
      if (!copy.mayHaveReplaced()) {
        target.delete(fences);
      }
      throw e;
    }
  }

  /** Keeps clean-up away from the store in the target, and returns the files that it needs. */
  private Set<String> fenceEarlierCopy(List<String> fences) {
    StoreLogs earlier = StoreLogs.open(target);
    try (BatchLog unused = earlier.batches()) {
      Store restored = new Store(target, earlier, clock);
      fences.addAll(new RestoreFence(restored).raise());
      return restored.requiredFiles().files();
    }
  }

  /** Prepares the empty target. */
  FolderCopier begin() {
    target.prepare("");
    if (!target.list("").isEmpty() || !target.putIfAbsent(UNFINISHED, new byte[0])) {
      throw notEmpty();
    }
    // Another backup may have begun and ended since the first look.
    if (target.list("").contains(Folders.LOGS)) {
      target.delete(List.of(UNFINISHED));
      throw notEmpty();
    }
    // The backup before an upgrade is the way back, so the earlier release must find its files.
    if (logs.knowFilePrefixes()) {
      target.drawFilePrefix();
    }
    return makeFolders(Optional.empty(), /* ownsTarget= */ true);
  }

  private FolderCopier makeFolders(Optional<Set<String>> inUse, boolean ownsTarget) {
    Privacy.protect(target);
    Folders.DATA.forEach(target::prepare);
    copy.begin();
    return new FolderCopier(store.storage(), target, this::isLeftOut, inUse, ownsTarget);
  }

  private DeltaForgeException notEmpty() {
    return new DeltaForgeException(
        ErrorCode.BAD_USAGE,
        "%s is not empty, and was left as it is. Choose an empty directory."
            .formatted(target.location()));
  }

  Version copyPinned(FolderCopier copier) {
    Usage.require(
        !logs.hasEarlierFormat(),
        """
          An earlier release is writing to %s, and a pin by this one would shut it out. So the copy to \
          %s was given up. Use that release's command, or stop its servers first."""
            .formatted(store.storage().location(), target.location()));
    Pin pin = pinOldest();
    try (RenewingPin unused = new RenewingPin(pin)) {
      Pin halt = pin.halting();
      Version head = copyLogsAndBatches(copier, halt);
      copy.moveAwayFromLatePuts();
      FILES_OF_VERSIONS.forEach(it -> copier.update(it, it));
      store.kept().require(pin.version());
      requireSameFullVersions();
      copy.changeRetention(copied -> halt.endedIn(pin.endedIn(copied)));
      publish(copier);
      return head;
    }
  }

  /**
   * Clean-up can delete a file that the copied logs name only after a new batch, version or
   * deployment, or a commit to the retention log. So if none of these happened, the copy is whole.
   */
  private Optional<Version> copyAtRest(FolderCopier copier) {
    List<Long> start = logs.position();
    try {
      Optional<Version> head = copyLogsOnce(copier, () -> logs.position().equals(start));
      for (String folder : FILES_OF_VERSIONS) {
        if (head.isPresent()) {
          copier.update(folder, folder);
          head = head.filter(copied -> logs.position().equals(start));
        }
      }
      head.ifPresent(copied -> publish(copier));
      return head;
    } catch (DeltaForgeException e) {
      if (e.code() != ErrorCode.EXPIRED) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /**
   * Fails if clean-up freed files that the copied logs still prescribe. It may if the pin lapsed.
   */
  private void requireSameFullVersions() {
    FullVersions copied = copy.retentionState().fullVersionsOrAll();
    if (!copied.equals(logs.retentionState().get().fullVersionsOrAll())) {
      throw new DeltaForgeException(
          ErrorCode.EXPIRED,
          """
          The backup's pin lapsed and clean-up went on. So %s holds no \
          backup. Empty it, see that the machines' clocks agree, and try again."""
              .formatted(target.location()));
    }
  }

  private Optional<String> deployment() {
    return store.deployment().map(json -> new String(json, StandardCharsets.UTF_8));
  }

  private void publish(FolderCopier copier) {
    withCopy(it -> it.requiredFiles().requirePresent());
    StoreCheck.run(target, copy.open());
    if (copier.inUse().isPresent()) {
      copy.prepareToReplace();
    }
    withCopy(check);
    repartitioning.ifPresent(this::repartition);
    if (copier.inUse().isPresent()) {
      copy.replaceInstalled(clock.instant());
    } else if (!copy.install(clock.instant())) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "Something else has written to %s meanwhile, so it holds no backup. Empty it, and try again."
              .formatted(target.location()));
    }
    target.delete(List.of(UNFINISHED));
    target.sync("");
    new ReservedSpace(target).refill();
  }

  private void withCopy(Consumer<Store> work) {
    StoreLogs copied = copy.open();
    try (BatchLog unused = copied.batches()) {
      work.accept(new Store(target, copied, clock));
    }
  }

  private void repartition(Repartitioning change) {
    try {
      copy.seal(clock.instant(), logs.metadata());
      withCopy(change::before);
      copy.seal(clock.instant(), logs.metadata().withPartitions(change.partitions()));
      // Among these are the answers that failed runs left, which the next run would take in.
      target.delete(
          target.list(Folders.STATE).stream().map(name -> Folders.STATE + "/" + name).toList());
      withCopy(it -> change.after(it, store.partitions()));
      long head = copy.head().number();
      StoreLogs copied = copy.open();
      try (BatchLog batches = copied.batches()) {
        // As in a clean-up: a staged file may have markers that need a version which now expires.
        batches.fenceBases(head);
      }
      copied.retentionState().update(state -> state.keepingOnly(head));
      withCopy(it -> it.clean(1));
      withCopy(check);
    } catch (DeltaForgeException e) {
      throw new DeltaForgeException(
          e.code(),
          "%s\nSo %s holds no backup. Empty it before you try again."
              .formatted(e.getMessage(), target.location()),
          e);
    }
  }

  /**
   * Nothing names a file that the store has not finished. But a producer can open its file again
   * after a batch has named it, so of taken files only links are left out: what a batch read
   * through a link, it has copied.
   */
  private boolean isLeftOut(String path) {
    Kind kind = store.storage().status(path).map(FileStatus::kind).orElse(null);
    return TakenFiles.isTaken(path)
        ? kind == Kind.LINK
        : kind == Kind.FILE && store.storage().isUnfinished(path);
  }

  private Pin pinOldest() {
    while (true) {
      try {
        return store.kept().pin(store.kept().oldest(), RenewingPin.LEASE, Pin.Scope.ALL_VERSIONS);
      } catch (DeltaForgeException e) {
        if (e.code() != ErrorCode.EXPIRED) {
          throw e;
        }
      }
    }
  }

  /** Returns the newest version in the copied logs, and ends the halt. */
  private Version copyLogsAndBatches(FolderCopier copier, Pin halt) {
    try (RenewingPin unused = new RenewingPin(halt)) {
      for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
        halt.renew(RenewingPin.LEASE);
        BooleanSupplier hasHeld = halt.holdsFromNow();
        ArchivedIds ids = logs.retentionState().get().ids();
        // No pin holds the files of a job that is replaced before it has made a version.
        Optional<String> deployment = deployment();
        Optional<Version> head =
            copyLogsOnce(
                copier,
                () ->
                    hasHeld.getAsBoolean()
                        && logs.retentionState().get().ids().equals(ids)
                        && deployment().equals(deployment));
        if (head.isPresent()) {
          return head.get();
        }
      }
    }
    throw new DeltaForgeException(
        ErrorCode.UNAVAILABLE,
        """
        Clean-up would not wait for the batches to be copied, so %s holds no backup. Empty it, \
        see that the machines' clocks agree, and try again."""
            .formatted(target.location()));
  }

  /**
   * The retention log is copied before the versions. So the copy may have a version that a branch
   * published, without the lease that keeps clean-up away from its files.
   */
  private boolean copyKnowsTheBranchesOf(Version head) {
    Map<String, RetentionState.Lease> copied = copy.retentionState().branches();
    Map<String, RetentionState.Lease> targeted = logs.retentionState().get().branches();
    targeted
        .values()
        .removeIf(lease -> lease.branchAim() == 0 || lease.branchAim() > head.number());
    return targeted.keySet().stream()
        .allMatch(
            name ->
                copied.containsKey(name)
                    && copied.get(name).branchAim().equals(targeted.get(name).branchAim()));
  }

  /** A file that the store itself has lost stops only its source, and so must not stop backups. */
  private boolean copyHasTheMarks() {
    Set<String> current = logs.batches().head().filesOfMarks();
    try (BatchLog copied = copy.open().batches()) {
      return copied.head().filesOfMarks().stream()
          .allMatch(file -> current.contains(file) || target.size(file).isPresent());
    }
  }

  /** Copies the logs and the batches, and returns the copy's head if that can be relied on. */
  private Optional<Version> copyLogsOnce(FolderCopier copier, BooleanSupplier nothingWasDeleted) {
    long accepted = store.accepted();
    boolean whole = copy.update(logs, copier);
    copier.update(Folders.IDS, Folders.IDS);
    copier.update(Folders.JOBS, Folders.JOBS);
    if (whole && nothingWasDeleted.getAsBoolean()) {
      Version head = copy.head();
      // An entry can be seen, and so copied, before it is durable.
      if (head.number() <= store.head().number()
          && head.equals(store.version(head.number()))
          // The deployments were copied last, and must not speak of a later cutover.
          && head.job().equals(store.head().job())
          && copy.dropBatchesWithoutTheirVersions(accepted)
          && copyKnowsTheBranchesOf(head)
          && copyHasTheMarks()) {
        // Only now, since the longer a failed try takes, the more the next one has to catch up.
        copier.update(Folders.UPLOADS, Folders.UPLOADS);
        copier.update(Folders.REFETCH, Folders.REFETCH);
        if (copier.source().size(Folders.SALVAGED_SIZES).isPresent()) {
          copier.update(Folders.SALVAGED_SIZES, Folders.SALVAGED_SIZES);
        }
        return Optional.of(head).filter(copied -> nothingWasDeleted.getAsBoolean());
      }
    }
    return Optional.empty();
  }
}
