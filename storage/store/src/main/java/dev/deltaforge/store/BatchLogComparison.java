package dev.deltaforge.store;

import dev.deltaforge.errors.Damage;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.io.FolderCopier;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import dev.deltaforge.store.metadata.BatchLog;
import dev.deltaforge.store.metadata.Refusal;
import dev.deltaforge.store.metadata.StoreLogs;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Version;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** A store's log of batches, as a restore compares it with another store's . */
public final class BatchLogComparison {
  private static final int RECEIPTS_AT_ONCE = 10_000;

  private final Store store;
  private final StoreLogs logs;

  BatchLogComparison(Store store, StoreLogs logs) {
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
        } else if (receipt.holdsOnlyPlace() && theirs.containsKey(receipt.number())) {
          throw new DamagedFileException(
              Folders.LOGS, "the entry of batch %d is lost".formatted(receipt.number()));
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

  /** For a store that is being replaced. See {@link BatchLog#readPastLostEntries}. */
  public void readPastLostEntries() {
    logs.batches().readPastLostEntries(logs.versions()::readableInputVersion);
  }

  public boolean hasLostEntries() {
    return !logs.batches().lostSlots().isEmpty();
  }

  /** Returns whether the last entry is lost, so that nothing says how many batches it had. */
  public boolean hasLostLastEntry() {
    return logs.batches().lostSlots().contains(logs.batches().entries().lastKey());
  }

  /** Returns whether the newest version is damaged, and is later than any of a copy. */
  public boolean hasLostVersionAfter(Store copy) {
    return Damage.foundBy(store::head).isPresent()
        && logs.versions().count() > copy.history().logs.versions().count();
  }

  /** See {@link dev.deltaforge.store.metadata.VersionLog#stillReadable}. */
  public Stream<Version> readableVersions() {
    return logs.versions().stillReadable();
  }

  /** Returns by number the later batches' ids that readable versions list, even expired ones. */
  public Map<Long, String> idsInVersionsAfter(long inputVersion) {
    Map<Long, String> ids = new HashMap<>();
    readableVersions()
        .takeWhile(it -> it.inputVersion() > inputVersion)
        .filter(it -> it.batchIds() != null)
        .forEach(
            version -> {
              long place = version.inputVersionBefore();
              for (String id : version.batchIds()) {
                ids.put(++place, id);
              }
            });
    return ids;
  }

  /** Returns the batches whose entries clean-up has left, if they are readable, oldest first. */
  public List<Batch> logged() {
    return logs.batches().stillReadable();
  }

  public static Batch.Kind kindOf(Receipt receipt) {
    return BatchHistory.kindOf(receipt);
  }

  /**
   * Has repeats answered as in the store that this is a copy of: its refusals, and URLs to fetch.
   */
  public void copyAnswersFrom(Store original) {
    new FolderCopier(original.storage(), store.storage(), path -> false, Optional.empty(), true)
        .update(Folders.REFETCH, Folders.REFETCH);
    Set<Refusal> lacking = original.history().refusals();
    lacking.removeAll(refusals());
    commit(List.copyOf(lacking));
  }

  /**
   * Has another store's batches count as accepted here as soon as the batch {@code endId} is, which
   * is to follow their records.
   */
  public void expectSalvaged(List<Receipt> receipts, String endId) {
    Instant now = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    commit(
        receipts.stream()
            .map(it -> new Refusal(it.id(), Set.of(endId), ErrorCode.ID_REUSED, now, it))
            .toList());
  }

  private void commit(List<Refusal> refusals) {
    var unused = store.storage().each(refusals, logs.batches()::refuse);
  }

  private Set<Refusal> refusals() {
    Set<Refusal> refusals = new LinkedHashSet<>();
    logs.batches().entries().values().forEach(entry -> refusals.addAll(entry.refused()));
    refusals.addAll(
        new BatchHistory(store, logs).archived(ids -> ids.allRefusals(store.storage())));
    return refusals;
  }

  private NavigableMap<Long, Receipt> receipts(long after, long upTo) {
    return new BatchHistory(store, logs).receipts(after, upTo);
  }
}
