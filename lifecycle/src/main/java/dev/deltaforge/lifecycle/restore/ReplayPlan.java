package dev.deltaforge.lifecycle.restore;

import dev.deltaforge.engine.batch.BodyReader;
import dev.deltaforge.errors.Damage;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.lifecycle.quarantine.AutoQuarantine;
import dev.deltaforge.store.History;
import dev.deltaforge.store.RollbackTarget;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Operation;
import dev.deltaforge.store.model.SourceMove;
import dev.deltaforge.zset.SegmentReader;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Decides how each batch that a copy lacks is to be replayed, before anything is written.
 *
 * <p>A batch that a rollback has undone is replayed as an empty batch with the same receipt, and so
 * is the rollback. Neither the batch's files nor a run at the rollback's version are then needed. A
 * rollback is carried out only if it undoes batches that the copy has, or if it is still pending,
 * since a check may yet hold it.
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
    /** As a quarantine or a release of the same records. */
    REPEATED,
    /** As a rollback. */
    ROLLED_BACK
  }

  /**
   * The replay of one batch.
   *
   * @param logged the batch to accept, if it is {@code COPIED} or {@code REPEATED}
   */
  record Step(Receipt receipt, Way way, Batch logged) {
    Step withContent(String content) {
      if (content.equals(receipt.content())) {
        return this;
      }
      return new Step(
          new Receipt(receipt.id(), receipt.number(), receipt.input(), content, receipt.upload()),
          way,
          logged == null
              ? null
              : new Batch(
                  logged.id(),
                  logged.input(),
                  content,
                  logged.snapshot(),
                  logged.received(),
                  logged.parts(),
                  logged.operation()));
    }

    boolean hasEffect() {
      return way != Way.EMPTY && way != Way.SKIPPED;
    }
  }

  private final Store backup;
  private final Store old;
  private final Published published;
  private final Restore.Options options;
  private final Map<String, Batch> logged = new HashMap<>();

  ReplayPlan(Store backup, Store old, Published published, Restore.Options options) {
    this.backup = backup;
    this.old = old;
    this.published = published;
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
    List<Receipt> later = receiptsSince(backup, old);
    Set<Receipt> counted =
        published.countedAmong(later.stream().filter(AutoQuarantine::isAutomatic).toList());
    later.removeIf(
        it -> AutoQuarantine.isAutomatic(it) && (!counted.contains(it) || isPublishedIn(copy, it)));
    List<Step> remaining = steps(later, copy);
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

  /** An earlier restore may have copied the old store's versions. */
  private static boolean isPublishedIn(Store copy, Receipt receipt) {
    return receipt.number() <= copy.head().inputVersion()
        && copy.receiptOf(receipt.id()).isPresent();
  }

  /** An automatic quarantine that the backup has pending does nothing there, so it comes again. */
  static List<Receipt> receiptsSince(Store backup, Store old) {
    List<Receipt> later = new ArrayList<>();
    for (Batch pending : backup.batches(backup.head().inputVersion(), backup.accepted())) {
      if (AutoQuarantine.isAutomatic(pending)) {
        later.add(backup.receiptOf(pending.id()).orElseThrow());
      }
    }
    later.addAll(old.history().notSharedWith(backup));
    later.removeIf(Divergence::isRestoredPosition);
    return later;
  }

  private List<Step> steps(List<Receipt> later, Store copy) {
    Map<String, Receipt> done = new HashMap<>();
    later.forEach(it -> copy.receiptOf(idOf(it)).ifPresent(own -> done.put(it.id(), own)));
    Set<String> skipped = new HashSet<>(options.skipped());
    done.values().stream().filter(Divergence::isSkipped).map(Receipt::id).forEach(skipped::add);
    Set<Long> needed = needed(later, skipped);

    List<Step> steps = new ArrayList<>();
    long lastWithEffect = backup.accepted();
    for (Receipt receipt : later) {
      Receipt own = done.get(receipt.id());
      boolean counts = needed.contains(receipt.number()) && !changesNoInput(receipt);
      Optional<RollbackTarget> rollback = RollbackTarget.of(receipt);
      if (rollback.isPresent() && published.has(receipt) && !skipped.contains(receipt.id())) {
        counts &=
            rollback.get().inputVersion() < lastWithEffect
                || isEarlierVersionOf(backup, rollback.get());
      }
      boolean hasEffect;
      if (own != null) {
        checkStillRight(own, counts, copy);
        hasEffect = !History.isPlaceholder(own);
      } else {
        Step step = counts ? stepFor(receipt) : new Step(receipt, Way.EMPTY, null);
        // No producer knows the id of an automatic quarantine, so none needs a placeholder.
        if (!Divergence.isAutomatic(receipt) || step.way() == Way.REPEATED) {
          steps.add(step);
        }
        hasEffect = step.hasEffect();
      }
      lastWithEffect = hasEffect ? Math.max(lastWithEffect, receipt.number()) : lastWithEffect;
    }
    return steps;
  }

  /**
   * Returns the numbers of the pending batches, and of those that make up the published input or
   * the input that a pending rollback returns to.
   */
  private Set<Long> needed(List<Receipt> later, Set<String> skipped) {
    Set<Long> needed = new HashSet<>();
    NavigableSet<Long> inputs = new TreeSet<>(Set.of(Long.MAX_VALUE));
    for (int i = later.size() - 1; i >= 0; i--) {
      Receipt receipt = later.get(i);
      if (receipt.number() > inputs.last()) {
        continue;
      }
      needed.add(receipt.number());
      Optional<RollbackTarget> rollback = RollbackTarget.of(receipt);
      if (rollback.isPresent() && !changesNoInput(receipt) && !skipped.contains(receipt.id())) {
        if (published.has(receipt)) {
          inputs.tailSet(receipt.number()).clear();
        }
        inputs.add(rollback.get().inputVersion());
      }
    }
    return needed;
  }

  /** Versions with the same batches may differ in whether their order values have lapsed. */
  static boolean isEarlierVersionOf(Store backup, RollbackTarget target) {
    return target.version() < backup.head().number()
        && backup.kept().history(Integer.MAX_VALUE).stream()
            .anyMatch(
                it -> it.number() == target.version() && it.inputVersion() == target.inputVersion())
        && target.version() >= backup.kept().oldest();
  }

  /** The old store may itself have been replayed. A placeholder's numbers are another store's. */
  private static boolean changesNoInput(Receipt receipt) {
    return History.isPlaceholder(receipt) || receipt.content().equals(SourceMove.ALONE);
  }

  private Step stepFor(Receipt receipt) {
    Optional<RollbackTarget> rollback = RollbackTarget.of(receipt);
    if (options.skipped().contains(receipt.id())) {
      return new Step(receipt, Way.SKIPPED, null);
    } else if (rollback.isPresent()) {
      checkBackupReaches(rollback.get().inputVersion(), receipt);
      return new Step(receipt, Way.ROLLED_BACK, null);
    } else if (History.kindOf(receipt).namesRecords()) {
      return Damage.unlessDamaged(() -> old.history().keysOf(receipt))
          .flatMap(keys -> keys)
          .map(keys -> new Step(receipt, Way.REPEATED, repeatOf(receipt, keys)))
          .orElse(new Step(receipt, Way.RESENT, null));
    }
    Batch batch = logged.get(receipt.id());
    return new Step(
        receipt, batch != null && isWholeInOldStore(batch) ? Way.COPIED : Way.RESENT, batch);
  }

  /** An automatic quarantine becomes one that counts in any run. */
  private Batch repeatOf(Receipt receipt, Operation keys) {
    String content = Divergence.isAutomatic(receipt) ? Divergence.QUARANTINED : receipt.content();
    Instant received =
        Optional.ofNullable(logged.get(receipt.id())).map(Batch::received).orElseGet(Instant::now);
    return Batch.of(idOf(receipt), receipt.input(), content, received, keys);
  }

  /** Returns the id under which a batch is replayed. */
  static String idOf(Receipt original) {
    return AutoQuarantine.isAutomatic(original) ? original.id() + "-replayed" : original.id();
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
  private void checkStillRight(Receipt done, boolean counts, Store copy) {
    if (counts
        && !Divergence.isSkipped(done)
        && (History.isPlaceholder(done) || options.skipped().contains(done.id()))) {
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
    if (kind.namesRecords()) {
      return Optional.of("is a %s, and the log no longer has its keys".formatted(kind));
    }
    return options.filesOf().apply(receipt.id()).isPresent()
        ? Optional.empty()
        : Optional.of("(%s of '%s') needs its files".formatted(kind, receipt.inputNames()));
  }

  /** Clean-up deletes the files of a published batch. The operator is then asked for them. */
  private boolean isWholeInOldStore(Batch batch) {
    try (SegmentReader reader = new SegmentReader(old.storage())) {
      return Damage.foundBy(
              () -> {
                batch.parts().forEach(part -> BodyReader.check(reader, part));
                new MarkedBodies(old, backup, batch).check();
              })
          .isEmpty();
    }
  }
}
