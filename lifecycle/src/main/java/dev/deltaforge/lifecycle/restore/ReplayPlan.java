package dev.deltaforge.lifecycle.restore;

import dev.deltaforge.engine.batch.BodyReader;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.History;
import dev.deltaforge.store.RollbackTarget;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.SourceMove;
import dev.deltaforge.zset.SegmentReader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Decides how each batch that a copy lacks is to be replayed, before anything is written.
 *
 * <p>A batch that a rollback has undone is replayed as an empty batch with the same receipt, and so
 * is the rollback. Neither the batch's files nor a run at the rollback's version are then needed.
 * Only a rollback that undoes batches of the backup is carried out.
 */
final class ReplayPlan {
  /** How a batch gets into the restored store. */
  enum Way {
    /** As an empty batch with its receipt, since it has no effect. */
    EMPTY,
    /** As an empty batch that spends its id. */
    SKIPPED,
    /** From its entry in the old store's log, and its files there. */
    COPIED,
    /** From its producer's files. */
    RESENT,
    /** As a rollback, since it undoes batches of the backup. */
    ROLLED_BACK
  }

  /**
   * The replay of one batch.
   *
   * @param logged the batch, or null if clean-up has dropped its entry
   */
  record Step(Receipt receipt, Way way, Batch logged) {}

  private final Store backup;
  private final Store old;
  private final Restore.Options options;
  private final Map<String, Batch> logged = new HashMap<>();

  ReplayPlan(Store backup, Store old, Restore.Options options) {
    this.backup = backup;
    this.old = old;
    this.options = options;
    old.history().logged().forEach(batch -> logged.put(batch.id(), batch));
  }

  /**
   * Returns the steps that a copy of the backup still lacks, or names all the batches that cannot
   * be replayed.
   *
   * @param copy has no batch but the backup's and those of an earlier replay
   */
  List<Step> remainingFor(Store copy) {
    List<Step> remaining = new ArrayList<>();
    for (Step step : steps(Divergence.between(old, backup).ofOld())) {
      copy.receiptOf(step.receipt().id())
          .ifPresentOrElse(done -> checkStillRight(step, done, copy), () -> remaining.add(step));
    }
    List<String> obstacles =
        remaining.stream()
            .flatMap(
                step ->
                    obstacleTo(step)
                        .map(why -> "  '%s' %s".formatted(step.receipt().id(), why))
                        .stream())
            .toList();
    if (!obstacles.isEmpty()) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          """
          Cannot replay these batches of %s, so none was replayed:
          %s
          Put the files of each batch in one folder, under its id, and name that folder with \
          --batches. To do without a batch, name it with --skip."""
              .formatted(old.storage().location(), String.join("\n", obstacles)));
    }
    return remaining;
  }

  private List<Step> steps(List<Receipt> later) {
    List<Step> steps = new ArrayList<>();
    long lastInEffect = Long.MAX_VALUE;
    for (int i = later.size() - 1; i >= 0; i--) {
      Receipt receipt = later.get(i);
      Optional<RollbackTarget> rollback = RollbackTarget.of(receipt);
      Way way;
      if (receipt.number() > lastInEffect) {
        way = Way.EMPTY;
      } else if (options.skipped().contains(receipt.id())) {
        way = Way.SKIPPED;
      } else if (History.isPlaceholder(receipt) || receipt.content().equals(SourceMove.ALONE)) {
        // The old store was itself replayed. The numbers in such a rollback are another store's.
        way = Way.EMPTY;
      } else if (rollback.isPresent()) {
        lastInEffect = rollback.get().inputVersion();
        checkBackupReaches(lastInEffect, receipt);
        way = lastInEffect >= backup.accepted() ? Way.EMPTY : Way.ROLLED_BACK;
      } else {
        way = isWholeInOldStore(receipt) ? Way.COPIED : Way.RESENT;
      }
      steps.add(new Step(receipt, way, logged.get(receipt.id())));
    }
    Collections.reverse(steps);
    return steps;
  }

  /** A backup with other partitions has only its newest version. */
  private void checkBackupReaches(long inputVersion, Receipt rollback) {
    if (inputVersion < backup.version(backup.kept().oldest()).inputVersion()) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          """
          The rollback '%s' returns to a version that %s does not keep, so no batch was replayed. \
          Make a new backup, or name the rollback with --skip to do without it."""
              .formatted(rollback.id(), backup.storage().location()));
    }
  }

  /** The old store may have accepted a rollback since an earlier replay. */
  private void checkStillRight(Step step, Receipt done, Store copy) {
    if (!done.content().equals(Divergence.SKIPPED)
        && (step.way() == Way.SKIPPED
            || History.isPlaceholder(done) != (step.way() == Way.EMPTY))) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          """
          Batch '%s' was replayed on %s, and a rollback or --skip has since changed whether it \
          counts. Nothing was changed. Restore to another place."""
              .formatted(done.id(), copy.storage().location()));
    }
  }

  private Optional<String> obstacleTo(Step step) {
    Receipt receipt = step.receipt();
    if (step.way() != Way.RESENT) {
      return Optional.empty();
    }
    Batch.Kind kind = History.kindOf(receipt);
    if (kind == Batch.Kind.QUARANTINE || kind == Batch.Kind.RELEASE) {
      return Optional.of("is a %s, and the log no longer has its keys".formatted(kind));
    }
    return options.filesOf().apply(receipt.id()).isPresent()
        ? Optional.empty()
        : Optional.of("(%s of '%s') needs its files".formatted(kind, receipt.inputNames()));
  }

  private boolean isWholeInOldStore(Receipt receipt) {
    Batch batch = logged.get(receipt.id());
    if (batch == null) {
      return false;
    }
    try (SegmentReader reader = new SegmentReader(old.storage())) {
      batch.parts().forEach(part -> BodyReader.check(reader, part));
      new MarkedBodies(old, backup, batch).check();
      return true;
    } catch (DeltaForgeException lost) {
      // Clean-up deletes the files of a published batch. The operator is asked for them.
      return false;
    }
  }
}
