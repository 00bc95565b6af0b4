package dev.deltaforge.lifecycle.restore;

import dev.deltaforge.engine.Engine;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.FailedRecord;
import dev.deltaforge.errors.PoisonRecordException;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.lifecycle.Lifecycle;
import dev.deltaforge.lifecycle.check.Holds;
import dev.deltaforge.lifecycle.deploy.DeploymentCatchUp;
import dev.deltaforge.lifecycle.deploy.Deployments;
import dev.deltaforge.lifecycle.deploy.Jobs;
import dev.deltaforge.lifecycle.quarantine.AutoQuarantine;
import dev.deltaforge.lifecycle.quarantine.PoisonPolicy;
import dev.deltaforge.store.RollbackTarget;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.Upload;
import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import dev.deltaforge.zset.BlockCache;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out a {@link ReplayPlan} on a copy of the backup. Each step is one commit under the
 * batch's id, so a replay that is killed can go on.
 *
 * <p>The deployments are copied first, and all at once. Their places among the batches decided only
 * in which schema version each batch was read, and each receipt records that version.
 */
record Replay(Store backup, Store old, Store restored, Function<String, Optional<String>> files) {
  private static final Logger LOG = LoggerFactory.getLogger(Replay.class);

  void run(List<ReplayPlan.Step> steps) {
    DeploymentCatchUp deployments = new DeploymentCatchUp(old, restored);
    // Any run but the one that makes a rollback's version takes all the backup's batches.
    boolean isUnused =
        restored.mayBeUnusedBackup() || restored.head().inputVersion() < backup.accepted();
    if (isUnused) {
      steps.stream()
          .filter(it -> it.way() == ReplayPlan.Way.ROLLED_BACK)
          .forEach(it -> publishTargetOf(it.receipt()));
      deployments.copy(backup);
    } else if (deployments.missing().isPresent()
        || !(steps.isEmpty() || deployments.haveSameSchemas())) {
      // Its records may be in schema versions that only it knows.
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "%s has published a version, and its deployments are no longer those of %s. Nothing was changed. Restore to another place."
              .formatted(restored.storage().location(), old.storage().location()));
    }
    long published = publishedByOldStore();
    try (Ingest ingest = Jobs.ingest(restored, Restore.THREADS)) {
      steps.stream()
          .filter(it -> it.receipt().number() <= published)
          .forEach(it -> take(it, ingest));
      // The backup's job may need a field that later batches lack, so it must not publish again.
      if (isUnused) {
        deployments.jobToMakeLive().ifPresent(this::makeLive);
      }
      steps.stream()
          .filter(it -> it.receipt().number() > published)
          .forEach(it -> take(it, ingest));
    }
  }

  private void take(ReplayPlan.Step step, Ingest ingest) {
    Receipt receipt = step.receipt();
    switch (step.way()) {
      case EMPTY -> acceptEmpty(receipt, receipt.content());
      case SKIPPED -> acceptEmpty(receipt, Divergence.SKIPPED);
      case COPIED ->
          restored
              .history()
              .copyFrom(old, step.logged(), new MarkedBodies(old, backup, step.logged())::fill);
      case RESENT -> ingest.replay(receipt, files.apply(receipt.id()).orElseThrow());
      case ROLLED_BACK -> restored.rollBack(receipt.id(), versionFor(receipt), true);
    }
  }

  /** The old store may have published only some of the batches that the backup has pending. */
  private void publishTargetOf(Receipt rollback) {
    long wanted = RollbackTarget.of(rollback).orElseThrow().inputVersion();
    if (restored.head().inputVersion() < wanted) {
      publish(new Deployments(restored).publisher().orElseThrow(), wanted);
    }
  }

  private long versionFor(Receipt rollback) {
    RollbackTarget target = RollbackTarget.of(rollback).orElseThrow();
    long version = restored.head().number();
    while (restored.version(version).inputVersion() > target.inputVersion()) {
      version = restored.numberBefore(version);
    }
    if (restored.version(version).inputVersion() < target.inputVersion()) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "%s has no version for the rollback '%s', so the replay stopped before it. Restore to another place."
              .formatted(restored.storage().location(), rollback.id()));
    }
    return version;
  }

  private void acceptEmpty(Receipt receipt, String content) {
    // A rollback has no input.
    String input =
        receipt.inputNames().isEmpty()
            ? Collections.min(new Deployments(restored).inputs())
            : receipt.input();
    restored.history().acceptPlaceholder(receipt.id(), input, content);
  }

  /** A batch that was still pending there may be one on which the job fails. */
  private long publishedByOldStore() {
    try {
      return old.head().inputVersion();
    } catch (DeltaForgeException e) {
      LOG.debug("The old store's versions are lost, so all its batches count as published.", e);
      return Long.MAX_VALUE;
    }
  }

  /**
   * A new job's first run quarantines nothing. So the replay does, up to as many records as the old
   * store's runs have since the backup.
   */
  private void makeLive(JobCode job) {
    while (true) {
      try {
        publish(job, restored.accepted());
        return;
      } catch (PoisonRecordException e) {
        if (e.records().isEmpty()
            || quarantinesOf(restored) + e.records().size() > quarantinesOf(old)) {
          throw e;
        }
        e.records().forEach(this::quarantine);
      }
    }
  }

  private long quarantinesOf(Store store) {
    return store.history().notSharedWith(backup).stream().filter(Divergence::isAutomatic).count();
  }

  private void quarantine(FailedRecord record) {
    try (Upload upload = restored.upload()) {
      upload.accept(AutoQuarantine.quarantineOf(record, Divergence.QUARANTINED));
    }
    LOG.warn("Quarantined the record {} of '{}'.", record.key(), record.input());
  }

  private void publish(JobCode job, long inputVersion) {
    try (ThreadRunner runner =
        new ThreadRunner(restored.storage(), Restore.THREADS, BlockCache.NONE)) {
      Engine engine = Lifecycle.engine(restored, runner, PoisonPolicy.FAIL);
      // The old store has published this input, so it passed the checks there or was approved.
      new Holds(restored).approving(() -> engine.runUpTo(job, inputVersion));
    }
  }
}
