package dev.deltaforge.lifecycle.restore;

import dev.deltaforge.errors.Damage;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import dev.deltaforge.store.metadata.Registry;
import dev.deltaforge.store.metadata.SourceMarks;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.SourceMove;
import dev.deltaforge.store.model.SourcePoint;
import dev.deltaforge.store.model.SourcePosition;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * The sources of a restored store whose inputs a salvage takes beyond their positions.
 *
 * <p>A source gets the old store's position, so that it takes nothing twice. If the salvage lacks
 * some of what it took, it is paused before that, as by a rollback. A table's source reads the
 * difference between two snapshots, which mends no lost row, so it loses its position.
 *
 * @param positions the old store's, from no later than {@code batches}. Empty if they are lost
 * @param batches all that the restored store lacks, by number
 * @param covered the number of the last batch that {@code records} stand for
 * @param hasUnnamed whether batches after that one are lost even by name
 * @param areBehind whether the positions may be older than the records, as the log has lost its end
 * @param logged by id, the batches that the old store's log still has
 */
record OvertakenSources(
    Store old,
    Store restored,
    Map<String, SourcePosition> positions,
    List<Salvage.Records> records,
    NavigableMap<Long, Salvage.Lacking> batches,
    long covered,
    boolean hasUnnamed,
    boolean areBehind,
    Map<String, Batch> logged) {
  private static final Set<String> OF_TABLES = Set.of("deltaforge:", "iceberg:", "delta:");
  private static final String OF_FOLDERS = "";

  /** Returns whether a source, and no producer, must bring this batch again. */
  boolean isLeftToASource(Salvage.Lacking batch) {
    return batch.files().isEmpty() && all().keySet().stream().anyMatch(it -> isOf(it, batch));
  }

  /** Returns those of the batches that no source has taken. */
  List<Receipt> ofProducers(List<Receipt> receipts) {
    List<String> prefixes = all().keySet().stream().map(SourceMove::idPrefixOf).toList();
    return receipts.stream()
        .filter(it -> prefixes.stream().noneMatch(it.id()::startsWith))
        .toList();
  }

  /**
   * Returns whether a source's batches beyond the records lie on both sides of this input version.
   * A version that ended there would record a point that it has not reached.
   */
  boolean areDividedAt(long number) {
    var before = batches.subMap(covered, false, number, true).values();
    var after = batches.tailMap(number, false).values();
    return all().keySet().stream()
        .anyMatch(
            name ->
                before.stream().anyMatch(it -> isOf(name, it))
                    && after.stream().anyMatch(it -> isOf(name, it)));
  }

  void settle(ResendSteps steps) {
    all()
        .forEach(
            (name, at) -> {
              if (!hasMovedInOld(name, at)) {
                return;
              } else if (!OF_TABLES.contains(at.prefix())) {
                follow(name, at, steps);
              } else if (getsLines(name, at) && restored.sources().of(name).isPresent()) {
                end(name, restored.sources().of(name).orElseThrow(), steps);
              }
            });
    if (areBehind && !Damage.unlessDamaged(this::hasOnlyKnownSources).orElse(false)) {
      steps.task(
          "The end of the old store's log is lost. A source that no step names starts from its beginning, so then repeat under new ids what others have done to its keys.");
    }
  }

  private boolean hasOnlyKnownSources() {
    return old.consumers().registry().specs().values().stream()
        .filter(it -> it.kind() == ConnectorSpec.Kind.SOURCE)
        .allMatch(it -> all().containsKey(it.name()));
  }

  private Map<String, SourcePosition> all() {
    Map<String, SourcePosition> all = new TreeMap<>(restored.sources().all());
    all.putAll(positions);
    return all;
  }

  /** An earlier salvage may have set the position, whose batch the restored store then lacks. */
  private boolean hasMovedInOld(String name, SourcePosition at) {
    return areBehind
        || !positions.containsKey(name)
        || batches.values().stream().anyMatch(it -> isOf(name, it))
        || restored
            .sources()
            .of(name)
            .filter(it -> it.batch().equals(at.batch()) && Objects.equals(it.paused(), at.paused()))
            .isEmpty();
  }

  private void follow(String name, SourcePosition at, ResendSteps steps) {
    boolean lacksRecords =
        hasUnnamed
            || records.stream()
                .anyMatch(it -> it.input().equals(at.input()) && ResendSteps.lacksSome(it));
    Optional<SourcePosition> copy =
        Optional.ofNullable(positions.get(name))
            .flatMap(it -> Damage.unlessDamaged(() -> withOwnMarks(name, it)));
    boolean retakesAll = lacksRecords || copy.isEmpty();
    Optional<Long> first =
        (retakesAll ? batches : batches.tailMap(covered, false))
            .entrySet().stream()
                .filter(it -> isOf(name, it.getValue()))
                .filter(it -> retakesAll || it.getValue().files().isEmpty())
                .map(Map.Entry::getKey)
                .findFirst();
    SourcePoint earlier = retakesAll ? null : ofRecords(name);
    if (first.isEmpty() && !hasUnnamed) {
      copy.ifPresent(it -> move(name, it, earlier));
      return;
    }
    List<Salvage.Lacking> since = List.copyOf(batches.tailMap(first.orElse(0L)).values());
    // A rollback names no input.
    Optional<String> other =
        since.stream()
            .filter(it -> !isOf(name, it))
            .filter(it -> it.inputs().isEmpty() || it.inputs().contains(at.input()))
            .map(Salvage.Lacking::id)
            .findFirst();
    SourcePosition base = copy.or(() -> restored.sources().of(name)).orElseGet(() -> unread(at));
    if (at.paused() != null) {
      steps.task(
          "The source '%s' was paused already, as by a rollback. The next step also takes again what was undone, so first correct what was wrong. Name a folder's corrected files with --corrected."
              .formatted(name));
    }
    SourcePoint from = retakesAll ? reflected(name) : before(name, since.get(0));
    if (since.stream().anyMatch(it -> isRewind(name, it) && (retakesAll || it.files().isEmpty()))
        || copy.filter(it -> hasSkippedAfter(from, it)).isPresent()) {
      end(name, base, steps);
      return;
    }
    // A rollback may have gone back further than the backup.
    boolean isPausedEarlier =
        retakesAll && base.paused() != null && base.paused().step() < from.step();
    move(name, isPausedEarlier ? base : base.pausedAt(from), earlier);
    if (isRemoved(name)) {
      steps.task(
          "The source '%s' has been removed, but some of what it took is lost. To get that, add it again, run `source sync --replay --confirm overwrite`, which may also take what is newer, and remove it."
              .formatted(name));
    } else if (other.isEmpty() && !hasUnnamed && at.paused() == null) {
      steps.replay(name);
      if (at.prefix().equals(OF_FOLDERS) && copy.isPresent()) {
        postponeLastBatches(name, steps);
      }
    } else {
      steps.task(
          "The source '%s' is paused, since some of what it took is lost. Resume it with `source sync --replay --confirm overwrite`. Then repeat under new ids what others have done to the same keys of '%s', from %s on."
              .formatted(
                  name,
                  at.input(),
                  other.filter(it -> !hasUnnamed).map("'%s'"::formatted).orElse("the backup")));
    }
  }

  /** A replay leaves out only what was skipped from its start, and a reload all that was. */
  private boolean hasSkippedAfter(SourcePoint start, SourcePosition copy) {
    try (var marks = new SourceMarks(restored.storage(), copy.marks())) {
      return marks.history(SourceMarks.SKIP).stream()
          .filter(it -> !it.value().isEmpty())
          .map(it -> it.step() - 1)
          .anyMatch(read -> read > start.step() && !start.pausedAfter().contains(read));
    }
  }

  private boolean isRemoved(String name) {
    String key = Registry.keyOf(ConnectorSpec.Kind.SOURCE, name);
    return Damage.unlessDamaged(() -> !old.consumers().registry().specs().containsKey(key))
        .orElse(false);
  }

  /**
   * Their files may be gone from the folder, and a replay then leaves the earlier values. It takes
   * no newer file, which these would undo.
   */
  private void postponeLastBatches(String name, ResendSteps steps) {
    Deque<Salvage.Lacking> last = new ArrayDeque<>();
    batches.tailMap(covered, false).descendingMap().values().stream()
        .filter(it -> isOf(name, it))
        .takeWhile(it -> !it.files().isEmpty())
        .forEach(last::addFirst);
    last.forEach(steps::postpone);
  }

  private SourcePosition withOwnMarks(String name, SourcePosition at) {
    try (var marks = new SourceMarks(old.storage(), at.marks())) {
      return at.withMarks(marks.copyTo(restored.storage(), name, at.point().step()));
    }
  }

  private static SourcePosition unread(SourcePosition at) {
    return new SourcePosition(
        at.batch(), at.at(), at.prefix(), at.input(), SourcePoint.START, List.of(), null, null);
  }

  /** Returns how much of a source the restored store's own batches reflect. */
  private SourcePoint reflected(String name) {
    var head = restored.head();
    return SourcePoint.after(
            head, restored.batches(head.inputVersion(), restored.accepted()), Map.of())
        .getOrDefault(name, SourcePoint.START);
  }

  private SourcePoint before(String name, Salvage.Lacking batch) {
    return startOf(batch).map(SourcePosition::point).orElseGet(() -> reflected(name));
  }

  /** Returns how much of a source the records reflect, or null if no step sends more of it. */
  private SourcePoint ofRecords(String name) {
    return batches.tailMap(covered, false).values().stream()
        .filter(it -> isOf(name, it))
        .findFirst()
        .filter(it -> !it.files().isEmpty())
        .map(it -> startOf(it).map(SourcePosition::recorded).orElseGet(() -> reflected(name)))
        .orElse(null);
  }

  private Optional<SourcePosition> startOf(Salvage.Lacking batch) {
    return Optional.ofNullable(logged.get(batch.id())).map(Batch::source).map(SourceMove::from);
  }

  private boolean getsLines(String name, SourcePosition at) {
    return records.stream().anyMatch(it -> it.input().equals(at.input()))
        || batches.values().stream().anyMatch(it -> isOf(name, it) && !it.files().isEmpty());
  }

  private void end(String name, SourcePosition at, ResendSteps steps) {
    move(name, at.lostFor("a salvage has given its input later rows"), null);
    steps.task(
        "The source '%s' no longer knows which rows '%s' has. Resume it with `source sync --reload --confirm overwrite`. That deletes the records of any other writer of that input, which must then send them again under new ids."
            .formatted(name, at.input()));
  }

  private void move(String name, SourcePosition to, SourcePoint earlier) {
    SourcePosition from = restored.sources().of(name).orElse(null);
    var salvaged =
        to.lost() == null
            ? new SourcePosition.Salvaged(restored.accepted(), to.recorded(), earlier)
            : null;
    if (!restored.sources().note(new SourceMove(name, from, to.with(salvaged), List.of(), null))) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          "The source '%s' has moved during the salvage. Stop all that uses %s, and repeat the command."
              .formatted(name, restored.storage().location()));
    }
  }

  /** The id of a replay or reload has no step. */
  private static boolean isRewind(String source, Salvage.Lacking batch) {
    return isOf(source, batch)
        && Folders.numberIn(batch.id().substring(SourceMove.idPrefixOf(source).length())) < 0;
  }

  private static boolean isOf(String source, Salvage.Lacking batch) {
    return batch.id().startsWith(SourceMove.idPrefixOf(source));
  }
}
