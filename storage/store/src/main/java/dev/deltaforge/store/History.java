package dev.deltaforge.store;

import dev.deltaforge.errors.Damage;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.store.io.FolderCopier;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.PackName;
import dev.deltaforge.store.metadata.Attempt;
import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import dev.deltaforge.store.metadata.Precondition;
import dev.deltaforge.store.metadata.Refusal;
import dev.deltaforge.store.metadata.ReplayNotes;
import dev.deltaforge.store.metadata.RetentionState;
import dev.deltaforge.store.metadata.StoreLogs;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Operation;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.zset.SegmentFile;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.function.Function;

/** A store's log of batches, as a restore compares it with another store's and continues it. */
public final class History {
  private static final int RECEIPTS_AT_ONCE = 10_000;

  /** Stands for the random characters in the name of a placeholder's upload, which has no files. */
  private static final String PLACEHOLDER = "-10placeholder";

  private final Store store;
  private final StoreLogs logs;
  private final Optional<Store> backupOfIds;

  History(Store store, StoreLogs logs, Optional<Store> backupOfIds) {
    this.backupOfIds = backupOfIds;
    this.store = store;
    this.logs = logs;
  }

  /**
   * Returns the receipts after the last one that the other store has too, oldest first. A receipt
   * has its place and the random name of its upload, so two stores share one only if they share the
   * history up to it. No version is read.
   */
  public List<Receipt> notSharedWith(Store other) {
    Deque<Receipt> own = new ArrayDeque<>();
    long ofOther = other.accepted();
    long archived = lastArchived();
    for (long upTo = store.accepted(); upTo > 0; ) {
      // The archived ids may be damaged, so they are read only if the log's entries do not suffice.
      long after = Math.max(upTo > archived ? archived : 0, upTo - RECEIPTS_AT_ONCE);
      Map<Long, Receipt> theirs =
          after < ofOther ? other.history().receipts(after, Math.min(upTo, ofOther)) : Map.of();
      for (Receipt receipt : receipts(after, upTo).descendingMap().values()) {
        if (receipt.equals(theirs.get(receipt.number()))) {
          return List.copyOf(own);
        }
        own.addFirst(receipt);
      }
      upTo = after;
    }
    return List.copyOf(own);
  }

  /**
   * Returns the receipts that this process has seen after an input version, in no order and without
   * a read of the storage. Returns nothing if some have been archived.
   */
  public Optional<List<Receipt>> knownAfter(long inputVersion) {
    return logs.batches().knownReceiptsAfter(inputVersion);
  }

  /** Returns the input version after which the log's entries begin. */
  public long lastArchived() {
    return logs.batches().entries().firstEntry().getValue().acceptedBefore();
  }

  /**
   * Reads the archived ids that a catch-up of this backup needs, and throws if some are damaged.
   */
  public void checkIdsSince(Store backup) {
    notSharedWith(backup);
    refusals();
  }

  /**
   * Returns whether a backup whose ids stand in for lost ones has batches of another history. Its
   * ids cannot show that, as they would be compared with themselves.
   */
  public boolean hasIdsOfAnotherHistory() {
    return backupOfIds
        .filter(
            backup ->
                !logs.batches().head().beginsAs(backup.history().logs.batches().head())
                    || versionsNameOtherBatchesThan(backup))
        .isPresent();
  }

  /** This is all the evidence of batches from before format 7. */
  private boolean versionsNameOtherBatchesThan(Store backup) {
    long accepted = backup.accepted();
    for (Version version :
        Damage.unlessDamaged(() -> store.kept().history(Integer.MAX_VALUE)).orElse(List.of())) {
      long before = version.inputVersionBefore();
      if (version.batchIds() != null && before < accepted) {
        List<String> theirs =
            backup
                .history()
                .receipts(before, Math.min(version.inputVersion(), accepted))
                .values()
                .stream()
                .map(Receipt::id)
                .toList();
        if (!theirs.equals(version.batchIds().subList(0, theirs.size()))) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns the batches whose entries clean-up has left, oldest first. */
  public List<Batch> logged() {
    return logs.batches().stillLogged(0, store.accepted());
  }

  /** Returns what a quarantine or a release names. Formats before 7 did not archive that. */
  public Optional<Operation> keysOf(Receipt receipt) {
    return logs.batches()
        .keysOf(receipt)
        .or(
            () ->
                new BatchHistory(store, logs)
                    .archived(ids -> ids.operationOf(receipt.number(), store.storage())));
  }

  /** Returns an input version that is known to be published, even without the version log. */
  public long surelyPublished() {
    return logs.retentionState().get().done().inputVersion();
  }

  public ReplayNotes replayNotes() {
    return logs.retentionState().get().notesOrNone();
  }

  /** Sees to it that a published version's {@link ReplayNotes} outlast it. */
  public void keepNotesOf(Version version, State state) {
    if (ReplayNotes.areIn(state)) {
      logs.retentionState().update(it -> it.withNotesOf(version, state));
    }
  }

  /**
   * Returns what a replay has saved about its original's version, which the store does not read. It
   * is as new as this process's last look at the deployment.
   */
  public Optional<String> precedent() {
    return Optional.ofNullable(logs.deployment().known().precedent());
  }

  public void savePrecedent(String precedent) {
    logs.deployment().update(it -> it.withPrecedent(precedent));
  }

  /**
   * Accepts a batch of the store that this is a copy of, with its files. It gets a receipt of its
   * own, since the batches before it may differ.
   *
   * @param withBodies writes a part that has markers to a file, with their bodies
   */
  public void copyFrom(
      Store original, Batch batch, BiFunction<Part, SegmentFile, Part> withBodies) {
    FolderCopier copier = new FolderCopier(original.storage(), store.storage(), path -> false);
    try (Upload upload = store.upload();
        SegmentFile file = new SegmentFile(store.storage(), upload.folder() + "/whole.seg")) {
      List<Part> parts =
          batch.parts().stream()
              .map(
                  part ->
                      part.markers() == null ? copy(part, copier) : withBodies.apply(part, file))
              .toList();
      file.finish();
      upload.accept(
          new Batch(
              batch.id(),
              batch.input(),
              batch.content(),
              batch.snapshot(),
              batch.received(),
              parts,
              batch.operation()));
    }
  }

  /** Accepts a batch that changes nothing, and that answers repeats by this content. */
  public void acceptPlaceholder(String id, String input, String content) {
    String upload = Folders.UPLOADS + "/" + store.uploadNumber() + PLACEHOLDER;
    Batch empty = new Batch(id, input, content, false, Instant.now(), List.of());
    logs.batches().accept(upload, empty, Precondition.NONE, Attempt.ONLY);
  }

  /**
   * Keeps what the original was told to keep: by its rule, and for its consumers of shared
   * versions.
   */
  public void copyRetentionFrom(Store original) {
    RetentionState theirs = original.history().logs.retentionState().get();
    if (theirs.policy() != null || logs.retentionState().get().policy() != null) {
      logs.retentionState().update(own -> own.withPolicy(theirs.policyOrDefault()));
    }
    theirs
        .registryOrEmpty()
        .consumers()
        .forEach(
            (name, at) -> {
              if (store.kept().has(at.version(), at.versionId())) {
                store.consumers().update(own -> own.withConsumer(name, at));
              }
            });
  }

  public ReplayPin pinForReplay() {
    return new ReplayPin(store, logs);
  }

  void end(Pin copied) {
    logs.retentionState().update(copied::endedIn);
  }

  public static boolean isPlaceholder(Receipt receipt) {
    return receipt.upload().endsWith(PLACEHOLDER);
  }

  public static Batch.Kind kindOf(Receipt receipt) {
    return BatchHistory.kindOf(receipt);
  }

  /**
   * Has repeats answered as in the store that this is a copy of: its refusals, and URLs to fetch.
   */
  public void copyAnswersFrom(Store original) {
    new FolderCopier(original.storage(), store.storage(), path -> false)
        .update(Folders.REFETCH, Folders.REFETCH);
    Set<Refusal> lacking = original.history().refusals();
    lacking.removeAll(refusals());
    lacking.forEach(logs.batches()::refuse);
  }

  private Set<Refusal> refusals() {
    Set<Refusal> refusals = new LinkedHashSet<>();
    logs.batches().entries().values().forEach(entry -> refusals.addAll(entry.refused()));
    refusals.addAll(
        orOfBackup(
            it ->
                new BatchHistory(it.store, it.logs)
                    .archived(ids -> ids.allRefusals(it.store.storage()))));
    return refusals;
  }

  private NavigableMap<Long, Receipt> receipts(long after, long upTo) {
    return orOfBackup(it -> new BatchHistory(it.store, it.logs).receipts(after, upTo));
  }

  private <T> T orOfBackup(Function<History, T> read) {
    return backupOfIds.isEmpty()
        ? read.apply(this)
        : Damage.unlessDamaged(() -> read.apply(this))
            .orElseGet(() -> read.apply(backupOfIds.get().history()));
  }

  /** A file from the inbox gets a plain name, or clean-up would return it as never accepted. */
  private Part copy(Part part, FolderCopier copier) {
    copy(part.index().file(), part.index().file(), copier);
    copy(part.bodies().file(), part.bodies().file(), copier);
    Part.Original kept = part.original();
    if (kept == null || PackName.isPack(kept.file())) {
      return part;
    }
    // The extension says how the file is compressed.
    String extension = kept.file().replaceFirst("(?s).*?(\\.\\w+)?$", "$1");
    UUID name = UUID.nameUUIDFromBytes(kept.file().getBytes(StandardCharsets.UTF_8));
    String file = Folders.parentOf(part.index().file()) + "/" + name + extension;
    copy(kept.file(), file, copier);
    return part.movedTo(
        part.index(), part.bodies(), new Part.Original(file, kept.start(), kept.size()));
  }

  private void copy(String from, String to, FolderCopier copier) {
    store.storage().prepare(Folders.parentOf(to));
    if (!copier.update(from, to)) {
      throw new DamagedFileException(from, "it went while it was copied");
    }
  }
}
