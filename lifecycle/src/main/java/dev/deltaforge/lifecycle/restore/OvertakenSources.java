package dev.deltaforge.lifecycle.restore;

import dev.deltaforge.errors.Damage;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.SourceMove;
import dev.deltaforge.store.model.SourcePosition;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * The sources of a restored store whose inputs a salvage takes beyond their positions.
 *
 * <p>A table's source reads the difference between two snapshots, which has no line for a row that
 * has changed back. So it loses its position. Any other source takes its lines again, which does
 * harm only if another writer has changed the same keys since.
 */
record OvertakenSources(
    Store old, Store restored, List<Salvage.Records> records, Collection<Salvage.Lacking> batches) {
  private static final Set<String> OF_TABLES = Set.of("deltaforge:", "iceberg:", "delta:");

  void settle(ResendSteps steps) {
    new TreeMap<>(restored.sources().all())
        .forEach(
            (name, at) -> {
              if (!hasMovedInOld(name, at)) {
                return;
              }
              if (!OF_TABLES.contains(at.prefix())) {
                askForLaterBatches(name, at, steps);
              } else if (getsLines(name, at)) {
                endPosition(name, at);
                steps.task(
                    "The source '%s' no longer knows which rows '%s' has. Resume it with `source sync --reload`."
                        .formatted(name, at.input()));
              }
            });
  }

  private boolean hasMovedInOld(String name, SourcePosition at) {
    return Damage.unlessDamaged(() -> old.sources().all().get(name))
        .filter(it -> it.batch().equals(at.batch()) && Objects.equals(it.paused(), at.paused()))
        .isEmpty();
  }

  private boolean getsLines(String name, SourcePosition at) {
    return records.stream().anyMatch(it -> it.input().equals(at.input()))
        || batches.stream().anyMatch(it -> isOf(name, it) && !it.files().isEmpty());
  }

  private void endPosition(String name, SourcePosition at) {
    var ended = at.lostFor("a salvage has given its input later rows");
    if (!restored.sources().note(new SourceMove(name, at, ended, List.of(), null))) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          "The source '%s' has moved during the salvage. Stop all that uses %s, and repeat the command."
              .formatted(name, restored.storage().location()));
    }
  }

  /** A rollback names no input. */
  private void askForLaterBatches(String name, SourcePosition at, ResendSteps steps) {
    batches.stream()
        .dropWhile(it -> !isOf(name, it))
        .filter(it -> !isOf(name, it))
        .filter(it -> it.inputs().isEmpty() || it.inputs().contains(at.input()))
        .findFirst()
        .ifPresent(
            it ->
                steps.task(
                    "The source '%s' will take again all that it took since the backup. After its `source sync`, repeat under new ids what others have done to the same keys of '%s', from '%s' on."
                        .formatted(name, at.input(), it.id())));
  }

  private static boolean isOf(String source, Salvage.Lacking batch) {
    return batch.id().startsWith(SourceMove.idPrefixOf(source));
  }
}
