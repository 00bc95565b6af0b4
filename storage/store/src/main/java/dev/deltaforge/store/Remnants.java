package dev.deltaforge.store;

import dev.deltaforge.store.clean.UploadSweep;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.metadata.BatchEntry;
import dev.deltaforge.store.metadata.BatchLog;
import dev.deltaforge.store.metadata.Registry;
import dev.deltaforge.store.metadata.RetentionState;
import dev.deltaforge.store.metadata.StoreLogs;
import dev.deltaforge.store.metadata.VersionLog;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Version;
import java.time.Clock;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * What a store may hold of deleted records outside its versions' files, as an erasing run sees it.
 *
 * <p>Notes are deleted. A log drops entries only by epochs, so one that has quoted a record is
 * filled to the end of its epoch with entries that change nothing. What is in use stays, and is
 * reported.
 */
public final class Remnants {
  private final Storage storage;
  private final StoreLogs logs;
  private final Clock clock;

  Remnants(Storage storage, StoreLogs logs, Clock clock) {
    this.storage = storage;
    this.logs = logs;
    this.clock = clock;
  }

  /**
   * Erases what it can, and says what else the next clean-up will have to leave.
   *
   * @param base the version before the erasing run
   * @param inputVersion the last batch of that run
   */
  public List<String> erase(Version base, long inputVersion) {
    deleteNotes();
    RetentionState retention = logs.retentionState().get();
    Set<Object> told = connectorsTexts(retention);
    logs.retentionState().dropEarlierIf(earlier -> !told.containsAll(connectorsTexts(earlier)));
    List<String> obstacles = new ArrayList<>();
    dropQuarantines(inputVersion).ifPresent(obstacles::add);
    retention.pins().values().stream()
        .filter(it -> it.until().isAfter(clock.instant()))
        .map(
            it ->
                "%s keeps version %d"
                    .formatted(
                        it.branchAim() == null ? "a pin" : "a deployment's build", it.version()))
        .distinct()
        .forEach(obstacles::add);
    retention
        .registryOrEmpty()
        .consumers()
        .forEach(
            (name, it) -> {
              if (it.version() >= Math.max(1, retention.oldestKept())
                  && it.version() < base.number()) {
                obstacles.add("the consumer '%s' keeps version %d".formatted(name, it.version()));
              }
            });
    UploadSweep.unacceptedBefore(storage, logs.batches(), base.published()).stream()
        .findFirst()
        .ifPresent(
            it ->
                obstacles.add(
                    "%s has lines that were never accepted, and stays for a day".formatted(it)));
    return obstacles;
  }

  /**
   * Drops the deployment log's earlier entries, if any has other holds or a job that quotes.
   *
   * @param quotes is given the description of a job
   */
  public void dropEarlierDeployments(Predicate<byte[]> quotes) {
    String holds = logs.deployment().get().holds();
    logs.deployment()
        .dropEarlierIf(
            it ->
                (it.holds() != null && !it.holds().equals(holds))
                    || it.jobBytes().filter(quotes).isPresent());
  }

  /** See {@link VersionLog#entriesBeside}. */
  public List<VersionLog.Inline> entriesBeside(long version) {
    return logs.versions().entriesBeside(version);
  }

  /** See {@link VersionLog#shareAnEpoch}. */
  public boolean shareAnEpoch(long version, long other) {
    return logs.versions().shareAnEpoch(version, other);
  }

  private void deleteNotes() {
    List<String> notes = new ArrayList<>(storage.list(""));
    notes.removeIf(it -> !it.equals(Folders.FAILED_RUNS) && !it.startsWith(Folders.LAST_FAILURE));
    notes.addAll(
        Folders.expiredRefetchLists(
            storage, LocalDate.ofInstant(clock.instant(), ZoneOffset.UTC).toEpochDay()));
    storage.delete(notes);
  }

  private static Set<Object> connectorsTexts(RetentionState state) {
    Set<Object> texts = new HashSet<>();
    for (Registry.Entry connector : state.registryOrEmpty().connectors().values()) {
      Optional.ofNullable(connector.failure()).ifPresent(it -> texts.add(it.message()));
      Optional.ofNullable(connector.notices()).ifPresent(it -> texts.addAll(it.warnings()));
    }
    return texts;
  }

  /** A quarantine or a release has keys, and a reason that may quote a value. */
  private Optional<String> dropQuarantines(long inputVersion) {
    BatchLog batches = logs.batches();
    NavigableMap<Long, BatchEntry> entries = batches.entries();
    long last = -1;
    for (var entry : entries.entrySet()) {
      if (entry.getValue().receipts().stream()
          .anyMatch(
              it ->
                  it.number() <= inputVersion
                      && Batch.Kind.ofContent(it.content()).namesRecords())) {
        last = entry.getKey();
      }
    }
    if (last < 0) {
      return Optional.empty();
    }
    long quoting = last;
    batches.endEpochOf(quoting);
    return batches.entries().entrySet().stream()
        .filter(
            it ->
                it.getValue().accepted() > inputVersion
                    && batches.firstSpared(it.getKey()) <= quoting)
        .findFirst()
        .map(
            any ->
                "the log keeps a quarantine's keys and reason until the pending batches are published");
  }
}
