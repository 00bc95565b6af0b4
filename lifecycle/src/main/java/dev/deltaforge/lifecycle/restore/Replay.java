package dev.deltaforge.lifecycle.restore;

import dev.deltaforge.engine.input.LapsedOrder;
import dev.deltaforge.engine.input.OrderRestarts;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.run.RunPhase;
import dev.deltaforge.engine.run.RunResult;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.PoisonRecordException;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.lifecycle.Lifecycle;
import dev.deltaforge.lifecycle.check.Precedent;
import dev.deltaforge.lifecycle.deploy.DeploymentCatchUp;
import dev.deltaforge.lifecycle.deploy.Deployments;
import dev.deltaforge.lifecycle.deploy.Jobs;
import dev.deltaforge.lifecycle.deploy.RepeatedVersion;
import dev.deltaforge.store.RollbackTarget;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.JointContent;
import dev.deltaforge.store.model.SourceMove;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.zset.BlockCache;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out a {@link ReplayPlan} on a copy of the backup. Each step is one commit under the
 * batch's id, so a replay that is killed can go on.
 *
 * <p>A replay repeats the old store's decisions, and makes none. It quarantines only what that
 * store did. It publishes only an input that the old store had {@link Published}, and only where a
 * rollback or a change of job needs a version. A {@link Precedent} tells the checks what passed.
 *
 * <p>The deployments are copied first, and all at once. Their places among the batches decided in
 * which schema version each batch was read, which its receipt records, and the {@link
 * OrderRestarts}.
 */
record Replay(
    Store backup, Store old, Published published, Store restored, Restore.Options options) {
  private static final Logger LOG = LoggerFactory.getLogger(Replay.class);

  void run(List<ReplayPlan.Step> steps) {
    DeploymentCatchUp deployments = new DeploymentCatchUp(old, restored);
    OrderRestarts restarts = restartsAmong(steps);
    RunPhase lapses = noting(restarts, steps);
    NavigableSet<Long> targets = new TreeSet<>();
    steps.stream()
        .filter(it -> it.way() == ReplayPlan.Way.ROLLED_BACK)
        .forEach(it -> targets.add(targetOf(it.receipt())));
    // Any run but the one that makes a rollback's version takes all the backup's batches.
    if (restored.mayBeUnusedBackup() || restored.head().inputVersion() < backup.accepted()) {
      publishEach(targets.headSet(backup.accepted()), deployments, lapses);
      deployments.copy(backup);
    } else if (!followsAfterPublishing(deployments, steps)) {
      // Its records may be in schema versions that only it knows.
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "%s has published a version, and its deployments are no longer those of %s. Nothing was changed. Restore to another place."
              .formatted(restored.storage().location(), old.storage().location()));
    }
    forgetLapsesBeforeRollbacks(steps);
    NavigableSet<Long> ends = new TreeSet<>(targets);
    ends.add(published.inputVersion());
    try (Ingest ingest = Jobs.ingest(restored, Restore.THREADS)) {
      for (ReplayPlan.Step step : steps) {
        if (repeatPoints(ends.headSet(step.receipt().number()))) {
          restored.sources().beginReplayOf(old);
        }
        if (step.way() == ReplayPlan.Way.ROLLED_BACK) {
          publishEach(targets.headSet(step.receipt().number()), deployments, lapses);
        }
        String marked = restarts.marked(step.receipt().id(), step.receipt().content());
        take(step.hasEffect() ? step.withContent(marked) : step, ingest);
      }
    }
    var unused = repeatPoints(ends);
    long end = savePrecedent(published.inputVersion());
    if (end > 0 || restored.head().number() > 0) {
      deployments.jobToMakeLive().ifPresent(job -> makeLive(job, end, lapses));
    }
    if (restarts.endsWithAny() && !Published.orderRestartsIn(restored).endsWithAllOf(restarts)) {
      publishLapses(restarts);
    }
  }

  private OrderRestarts restartsAmong(List<ReplayPlan.Step> steps) {
    OrderRestarts restarts = published.orderRestarts();
    Set<String> skipped = new TreeSet<>();
    steps.stream()
        .filter(it -> it.way() == ReplayPlan.Way.SKIPPED)
        .forEach(it -> skipped.add(it.receipt().id()));
    restored.history().notSharedWith(backup).stream()
        .filter(Divergence::isSkipped)
        .forEach(it -> skipped.add(it.id()));
    if (!skipped.isEmpty()) {
      SkippedLapses lapses = new SkippedLapses(backup, published, skipped);
      new Deployments(old).inputs().forEach(input -> lapses.correct(restarts, input));
    }
    return restarts;
  }

  /** Versions here have other lapses than those that the old store's rollbacks returned to. */
  private void forgetLapsesBeforeRollbacks(List<ReplayPlan.Step> steps) {
    List<String> rollbacks =
        steps.stream()
            .filter(
                it ->
                    it.way() != ReplayPlan.Way.SKIPPED
                        && RollbackTarget.of(it.receipt()).isPresent())
            .map(it -> it.receipt().id())
            .toList();
    if (rollbacks.isEmpty()) {
      return;
    }
    Version head = restored.head();
    LapsedOrder.beforeReplayOf(rollbacks, restored.state(head.number()), pendingAfter(head))
        .ifPresent(state -> publishNotes(head, state));
  }

  /** No run has brought them, as the backup's job is live again, or a check holds the result. */
  private void publishLapses(OrderRestarts restarts) {
    Version head = restored.head();
    List<String> pending = pendingAfter(head).stream().map(Batch::id).toList();
    publishNotes(head, restarts.notedWithoutRunIn(restored.state(head.number()), pending));
    savePrecedent(published.inputVersion());
  }

  private void publishNotes(Version head, State state) {
    String reason = "a replay follows the old store's changes of order";
    restored.history().keepNotesOf(RepeatedVersion.publish(restored, head, state, reason), state);
  }

  private List<Batch> pendingAfter(Version head) {
    return restored.batches(head.inputVersion(), restored.accepted());
  }

  /** Returns the phase that gives each version the lapses which no replayed batch follows. */
  private RunPhase noting(OrderRestarts restarts, List<ReplayPlan.Step> steps) {
    return RunPhase.NONE.then(
        start -> !restarts.afterAll().isEmpty(),
        (start, rest) -> {
          long applied = start.base().inputVersion() + start.batches().size();
          Stream<String> pending =
              restored.batches(applied, restored.accepted()).stream().map(Batch::id);
          Stream<String> coming =
              steps.stream()
                  .map(it -> it.receipt().id())
                  .filter(id -> restored.receiptOf(id).isEmpty());
          RunResult result = rest.apply(start);
          return result.withState(
              restarts.notedIn(result.state(), Stream.concat(pending, coming).toList()));
        });
  }

  private boolean followsAfterPublishing(
      DeploymentCatchUp deployments, List<ReplayPlan.Step> steps) {
    boolean haveSameSchemas = deployments.haveSameSchemas();
    if (haveSameSchemas) {
      deployments.copyOutcome();
    }
    if (deployments.missing().isEmpty() && (haveSameSchemas || steps.isEmpty())) {
      return true;
    }
    boolean canFollow = deployments.isOnlyBehind();
    if (canFollow) {
      deployments.copy(backup);
    }
    return canFollow;
  }

  /**
   * Gives the versions that will end at these input versions their sources' points, if this store
   * has exactly the batches up to there. It empties the set, and returns whether that had any.
   */
  private boolean repeatPoints(Set<Long> ends) {
    boolean hadAny = !ends.isEmpty();
    for (long end : ends) {
      published
          .versionAt(end)
          .filter(it -> end > backup.accepted() && hasExactly(end))
          .filter(it -> restored.head().inputVersion() < placeOf(end))
          .ifPresent(it -> restored.sources().repeatPointsOf(old, it));
    }
    ends.clear();
    return hadAny;
  }

  private boolean hasExactly(long ofOld) {
    long place = placeOf(ofOld);
    return !Divergence.hasLostIds(old, backup)
        && Divergence.between(old, restored).ofRestored().stream()
            .noneMatch(it -> it.number() > place || Divergence.isSkipped(it));
  }

  private void take(ReplayPlan.Step step, Ingest ingest) {
    Receipt receipt = step.receipt();
    switch (step.way()) {
      case EMPTY -> acceptEmpty(receipt, receipt.content());
      case SKIPPED -> acceptEmpty(receipt, Divergence.SKIPPED);
      case COPIED, REPEATED ->
          restored
              .history()
              .copyFrom(old, step.logged(), new MarkedBodies(old, backup, step.logged())::fill);
      case RESENT -> ingest.replay(receipt, options.filesOf().apply(receipt.id()).orElseThrow());
      case ROLLED_BACK -> restored.rollBack(receipt.id(), versionFor(receipt), true);
    }
  }

  private static long targetOf(Receipt rollback) {
    return RollbackTarget.of(rollback).orElseThrow().inputVersion();
  }

  /** Makes the versions that rollbacks return to, and takes their input versions out of the set. */
  private void publishEach(Set<Long> targets, DeploymentCatchUp deployments, RunPhase lapses) {
    for (long target : targets) {
      if (restored.head().inputVersion() < placeOf(target)) {
        JobCode job =
            deployments.jobToMakeLive().or(new Deployments(restored)::publisher).orElseThrow();
        try {
          publish(job, savePrecedent(target), lapses);
        } catch (DeltaForgeException e) {
          if (e.code() != ErrorCode.USER_CODE && e.code() != ErrorCode.CHECK_FAILED) {
            throw e;
          }
          // The newest job may never have had this input.
          Version version = published.versionAt(target).orElseThrow(() -> e);
          JobCode maker =
              deployments
                  .makerOf(version)
                  .filter(it -> !it.identity().equals(job.identity()))
                  .orElseThrow(() -> e);
          Precedent precedent = Precedent.upTo(placeOf(target), restored);
          precedent.describedBy(version, old, version.job()).saveIn(restored);
          publish(maker, precedent.inputVersion(), lapses);
        }
      }
    }
    targets.clear();
  }

  private long versionFor(Receipt rollback) {
    RollbackTarget named = RollbackTarget.of(rollback).orElseThrow();
    if (ReplayPlan.isEarlierVersionOf(backup, named)) {
      return named.version();
    }
    long target = placeOf(named.inputVersion());
    long version = restored.head().number();
    while (restored.version(version).inputVersion() > target) {
      version = restored.numberBefore(version);
    }
    if (restored.version(version).inputVersion() < target) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "%s has no version for the rollback '%s', so the replay stopped before it. Restore to another place."
              .formatted(restored.storage().location(), rollback.id()));
    }
    return version;
  }

  /** Returns the input version at which the restored store has one of the old store's. */
  private long placeOf(long ofOld) {
    if (ofOld < backup.accepted()) {
      return ofOld;
    }
    // The sources' positions, and runs that were made here, add batches that the old store lacks.
    long place = backup.accepted();
    Map<String, Long> numbers = new HashMap<>();
    ReplayPlan.receiptsSince(backup, old)
        .forEach(
            it -> {
              numbers.put(it.id(), it.number());
              numbers.put(ReplayPlan.idOf(it), it.number());
            });
    for (Receipt own : restored.history().notSharedWith(backup)) {
      Long number = numbers.get(own.id());
      if (number != null && number > ofOld) {
        break;
      }
      if (number != null || own.id().startsWith(SourceMove.idPrefixOfPoints(ofOld))) {
        place = own.number();
      }
    }
    return place;
  }

  private void acceptEmpty(Receipt receipt, String content) {
    // A batch needs an input, unless its content names several. A rollback has none to give.
    String input =
        JointContent.isJoint(content)
            ? ""
            : receipt.inputNames().isEmpty()
                ? Collections.min(new Deployments(restored).inputs())
                : receipt.byInput().get(0).input();
    restored.history().acceptPlaceholder(receipt.id(), input, content);
  }

  /** Has the next run end at an input version of the old store, and returns its number here. */
  private long savePrecedent(long ofOld) {
    Precedent precedent = Precedent.upTo(placeOf(ofOld), restored);
    if (precedent.inputVersion() < restored.head().inputVersion()) {
      return restored.head().inputVersion();
    }
    published.describe(precedent, ofOld).saveIn(restored);
    return precedent.inputVersion();
  }

  /** What the old store's version does not settle is left to the operator, as for any run. */
  private void makeLive(JobCode job, long inputVersion, RunPhase lapses) {
    try {
      publish(job, inputVersion, lapses);
    } catch (DeltaForgeException e) {
      if (e.code() != ErrorCode.CHECK_FAILED && !(e instanceof PoisonRecordException)) {
        throw e;
      }
      LOG.warn(
          "All batches are replayed, but they stay pending until a run succeeds. {}",
          e.getMessage());
    }
  }

  private void publish(JobCode job, long inputVersion, RunPhase lapses) {
    try (ThreadRunner runner =
        new ThreadRunner(restored.storage(), Restore.THREADS, BlockCache.NONE)) {
      options.recordBudget().ifPresent(runner::withRecordBudget);
      Lifecycle.engineWithin(lapses, restored, runner).runUpTo(job, inputVersion);
    }
  }
}
