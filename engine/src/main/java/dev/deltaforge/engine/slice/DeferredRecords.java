package dev.deltaforge.engine.slice;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import dev.deltaforge.errors.FailedRecord;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Operation;
import dev.deltaforge.store.model.Operation.Revision;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * The poison records that a {@link SlicedRun} has met, and that a later slice may yet replace,
 * delete or quarantine.
 *
 * <p>Each slice ends by quarantining them, and the next begins by releasing them. So every pending
 * line meets the records that it would meet in a single run, and the job is tried on them again
 * only if the last slice leaves them in place.
 *
 * <p>The shares of a full run deal out the kept records by their places, which must not shift. So
 * they only leave the records out, and the last share quarantines them.
 */
record DeferredRecords(List<Entry> entries) {
  static final DeferredRecords NONE = new DeferredRecords(List.of());

  /** A failure names a hundred records at most, and each failure costs a slice's maps. */
  private static final int MOST = 1000;

  record Entry(String input, Revision revision) {}

  /** Returns these and the failed ones, unless that cannot help the slice. */
  Optional<DeferredRecords> plus(List<FailedRecord> failed) {
    Set<Entry> all = new LinkedHashSet<>(entries);
    failed.forEach(
        it -> all.add(new Entry(it.input(), new Revision(it.keyHex(), it.fingerprint()))));
    boolean helps =
        all.size() > entries.size()
            && all.size() <= MOST
            && failed.stream().noneMatch(FailedRecord::retraction);
    return helps ? Optional.of(new DeferredRecords(List.copyOf(all))) : Optional.empty();
  }

  /** Leaves out those that a real quarantine names, which no later slice may release. */
  DeferredRecords notQuarantinedBy(List<Batch> batches) {
    Set<Entry> left = new LinkedHashSet<>(entries);
    for (Batch batch : batches) {
      if (batch.operation() instanceof Operation.Quarantine real) {
        real.records().forEach(revision -> left.remove(new Entry(batch.input(), revision)));
      }
    }
    return new DeferredRecords(List.copyOf(left));
  }

  Map<String, Set<String>> keysByInput() {
    return entries.stream()
        .collect(groupingBy(Entry::input, mapping(it -> it.revision.key(), toSet())));
  }

  List<Batch> quarantines() {
    return batches(records -> new Operation.Quarantine(records, ""));
  }

  List<Batch> releases() {
    return batches(Operation.Release::new);
  }

  private List<Batch> batches(Function<List<Revision>, Operation> operation) {
    return entries.stream()
        .map(
            it ->
                Batch.of(
                    "deferred", it.input, "", Instant.EPOCH, operation.apply(List.of(it.revision))))
        .toList();
  }
}
