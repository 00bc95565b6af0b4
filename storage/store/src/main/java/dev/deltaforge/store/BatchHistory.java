package dev.deltaforge.store;

import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.protocol.BatchList;
import dev.deltaforge.protocol.BatchSummary;
import dev.deltaforge.store.metadata.ArchivedIds;
import dev.deltaforge.store.metadata.BatchEntry;
import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import dev.deltaforge.store.metadata.StoreLogs;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.model.SourceMove;
import dev.deltaforge.store.model.Version;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/** Describes accepted batches, from the log while it has them and from their receipts after. */
record BatchHistory(Store store, StoreLogs logs) {
  private static final int RECEIPTS_IN_MEMORY = 250_000;

  /** Lists the newest of the batches numbered above {@code after}, up to and with {@code upTo}. */
  BatchList list(long after, long upTo, int limit) {
    Version head = store.head();
    long last = Math.max(after, Math.min(upTo, store.accepted()));
    long skipped = Math.max(after, last - limit);
    Map<String, Batch> logged = new HashMap<>();
    logs.batches().stillLogged(skipped, last).forEach(batch -> logged.put(batch.id(), batch));
    NavigableMap<Long, Version> versions = versionsByFirstBatch(head, skipped);
    List<BatchSummary> batches = new ArrayList<>();
    for (Receipt receipt : receipts(skipped, last).descendingMap().values()) {
      Optional<Batch> batch = Optional.ofNullable(logged.get(receipt.id()));
      Optional<Version> version =
          Optional.ofNullable(versions.floorEntry(receipt.number()).getValue());
      batches.add(
          new BatchSummary(
              receipt.number(),
              receipt.id(),
              kindOf(receipt).toString(),
              receipt.inputNames().isEmpty() ? null : receipt.inputNames(),
              RollbackTarget.of(receipt).map(RollbackTarget::version).orElse(null),
              receipt.number() > head.inputVersion(),
              version.map(Version::number).orElse(null),
              batch.map(Batch::received).orElse(null),
              batch
                  .map(
                      it ->
                          it.parts().stream()
                              .filter(part -> !part.echo())
                              .mapToLong(Part::lines)
                              .sum())
                  .orElse(null),
              batch
                  .map(Batch::source)
                  .map(SourceMove::files)
                  .or(() -> version.map(it -> SourceMove.filesIn(it, receipt.id())))
                  .orElse(null)));
    }
    return new BatchList(last - after, batches);
  }

  /** Returns the receipt of every later batch that was accepted before the call. */
  Stream<Receipt> receiptsAfter(long inputVersion) {
    long accepted = store.accepted();
    return Stream.iterate(
            inputVersion, after -> after < accepted, after -> after + RECEIPTS_IN_MEMORY)
        .flatMap(
            after ->
                receipts(after, Math.min(accepted, after + RECEIPTS_IN_MEMORY)).values().stream());
  }

  /** A batch over several inputs counts as a snapshot if it replaces any of them. */
  static Batch.Kind kindOf(Receipt receipt) {
    return receipt.byInput().stream()
        .map(share -> Batch.Kind.ofContent(share.content()))
        .filter(kind -> kind != Batch.Kind.CHANGES)
        .findAny()
        .orElse(Batch.Kind.CHANGES);
  }

  /** Has null for the batches of expired or damaged versions, and for pending ones. */
  private NavigableMap<Long, Version> versionsByFirstBatch(Version head, long after) {
    NavigableMap<Long, Version> versions = new TreeMap<>();
    versions.put(0L, null);
    store
        .kept()
        .readable()
        .takeWhile(it -> it.inputVersion() > after)
        .filter(it -> it.number() <= head.number() && it.inputVersionBefore() < it.inputVersion())
        .forEach(
            version -> {
              versions.putIfAbsent(version.inputVersion() + 1, null);
              versions.put(version.inputVersionBefore() + 1, version);
            });
    return versions;
  }

  /** Reads the archived ids second, so that they cover whatever the entries no longer do. */
  NavigableMap<Long, Receipt> receipts(long after, long upTo) {
    NavigableMap<Long, Receipt> receipts = new TreeMap<>();
    for (BatchEntry entry : logs.batches().entries().values()) {
      entry.receipts().forEach(receipt -> receipts.put(receipt.number(), receipt));
    }
    long lastArchived = Math.min(upTo, receipts.isEmpty() ? upTo : receipts.firstKey() - 1);
    if (after < lastArchived) {
      archived(ids -> ids.between(after, lastArchived, store.storage()))
          .forEach(receipt -> receipts.put(receipt.number(), receipt));
    }
    return receipts.subMap(after, false, upTo, true);
  }

  /** As {@link #receipts}, for the ids of a range that a version names. */
  List<String> ids(long after, long upTo) {
    NavigableMap<Long, BatchEntry> entries = logs.batches().entries();
    long lastArchived = Math.min(upTo, entries.firstEntry().getValue().acceptedBefore());
    List<String> found = new ArrayList<>();
    if (after < lastArchived) {
      found.addAll(archived(ids -> ids.idsBetween(after, lastArchived, store.storage())));
    }
    entries.values().stream()
        .filter(entry -> after < entry.accepted() && entry.acceptedBefore() < upTo)
        .flatMap(entry -> entry.receipts().stream())
        .filter(receipt -> after < receipt.number() && receipt.number() <= upTo)
        .forEachOrdered(receipt -> found.add(receipt.id()));
    return found;
  }

  <T> T archived(Function<ArchivedIds, T> read) {
    while (true) {
      ArchivedIds ids = logs.retentionState().get().ids();
      try {
        return read.apply(ids);
      } catch (DamagedFileException e) {
        // A cleaner that archives more ids deletes the files that it has compacted.
        if (ids.equals(logs.retentionState().get().ids())) {
          throw e;
        }
      }
    }
  }
}
