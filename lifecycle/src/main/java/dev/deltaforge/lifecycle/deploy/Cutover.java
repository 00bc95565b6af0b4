package dev.deltaforge.lifecycle.deploy;

import dev.deltaforge.engine.Engine;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.report.ProgressTracker;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.DiskFullException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.PoisonRecordException;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Progress;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.store.Branch;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.PendingRollback;
import dev.deltaforge.store.model.Version;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;

/**
 * Builds a new job's state while the old job goes on publishing, and then switches all tables in
 * one commit. No version refers to its files before that commit, so a crash costs only the work.
 *
 * <p>It catches up in rounds beside the old job's runs, for as long as the rounds get shorter. The
 * last round holds the run lock of {@code engine}, so that a steady stream of batches cannot keep
 * it from finishing.
 *
 * @param runner runs the last round, which holds up the old job
 * @param background runs all the rest
 */
public record Cutover(Store store, Engine engine, Runner runner, Runner background) {
  private static final int ATTEMPTS_UNDER_RUN_LOCK = 8;

  /**
   * What to build.
   *
   * @param takesPending whether the first run includes the batches that are pending, as it must if
   *     no other job can publish them
   * @param beforeCommit may publish versions, and throws if the job is no longer wanted
   * @param deployment returns its number, to which an approval is tied
   * @param awaitsRelease is given the version after which a check has held the cutover. It may
   *     wait, and returns whether to try again
   */
  public record Request(
      JobCode job,
      Mode mode,
      boolean takesPending,
      Runnable beforeCommit,
      LongSupplier deployment,
      LongPredicate awaitsRelease) {}

  /**
   * Returns once the newest version names the job. The report's mode is {@code NONE} if another
   * process published that version.
   */
  public RunReport to(Request request, Progress progress) {
    return attempt(request, progress, request.takesPending())
        .or(() -> attempt(request, progress, /* mayResume= */ false))
        .orElseThrow();
  }

  /** Returns nothing if it has given up a branch from an older version. */
  private Optional<RunReport> attempt(Request request, Progress progress, boolean mayResume) {
    try (Branch branch =
            store.branch(request.deployment().getAsLong() + " " + request.job().identity());
        ProgressTracker tracker =
            new ProgressTracker(store.numberAfter(branch.base().number()), progress)) {
      if (isOf(request, branch.base())) {
        return Optional.of(Engine.idleAt(branch.base()));
      }
      try (ShadowBuild shadow =
          new ShadowBuild(store, branch, request.job(), tracker, engine.inEachAttempt())) {
        if (!mayResume || !branch.isJoined() || store.head().number() == branch.base().number()) {
          build(request, shadow, branch);
        } else if (!resume(request, shadow, branch)) {
          branch.giveUp();
          return Optional.empty();
        }
        return Optional.of(cutOver(request, shadow));
      } catch (DeltaForgeException e) {
        if (e.code().blame() != ErrorCode.Blame.JOB) {
          branch.checkHeld();
        }
        if (e.code() == ErrorCode.CHECK_FAILED
            && new Deployments(store).isOnHold(request.deployment().getAsLong())) {
          // Its operator is yet to look at the rows.
          branch.linger();
          throw e;
        }
        // Slices that fill the disk would stop the old job too, and each retry renews their lease.
        if (e.code().isLasting()
            || e instanceof DiskFullException
            || (e.code() == ErrorCode.UNAVAILABLE && branch.isMostlyWaste())) {
          branch.giveUp();
        }
        throw e;
      }
    }
  }

  /**
   * Goes on with another process's build, and returns false if a new one may do better. Batches
   * that the old job has published since are left to the catch-up: their files may be gone, and
   * they do not say which records it has quarantined.
   */
  private boolean resume(Request request, ShadowBuild shadow, Branch branch) {
    try {
      List<Batch> first = branch.draft(branch.base()).checkpoints().firstBatches();
      shadow.build(background, first, request.mode());
      return true;
    } catch (DeltaForgeException e) {
      if (isGone(e) || e.code().blame() == ErrorCode.Blame.JOB) {
        return false;
      }
      throw e;
    }
  }

  /** Once another process has published the batches, clean-up may delete them. */
  private static boolean isGone(DeltaForgeException failure) {
    return failure.code() == ErrorCode.EXPIRED || failure.code() == ErrorCode.DAMAGED_FILE;
  }

  private void build(Request request, ShadowBuild shadow, Branch branch) {
    Version base = branch.base();
    // A preview must show what the new code changes, and not what pending batches do.
    if (request.takesPending()
        && !new Deployments(store).isOnHold(request.deployment().getAsLong())) {
      try {
        List<Batch> pending = store.batches(base.inputVersion(), store.accepted());
        // Only a run of the live job can keep the records of an input that it does not declare.
        if (Batch.byInput(PendingRollback.of(pending).later()).stream()
            .allMatch(it -> request.job().hasInput(it.input()))) {
          branch.draft(base).checkpoints().beginWith(pending);
          shadow.build(background, pending, request.mode());
          return;
        }
      } catch (DeltaForgeException e) {
        // The old job may since have quarantined the record.
        boolean mayBePast = isGone(e) || e instanceof PoisonRecordException;
        if (!mayBePast || store.head().number() == base.number()) {
          throw e;
        }
      }
    }
    shadow.build(background, List.of(), request.mode());
  }

  private RunReport cutOver(Request request, ShadowBuild shadow) {
    while (true) {
      catchUpInBackground(shadow);
      try {
        return engine.inTurn(() -> commitWithRetries(request, shadow));
      } catch (DeltaForgeException e) {
        if (e.code() == ErrorCode.CHECK_FAILED) {
          shadow.pause();
        }
        boolean mayBeReleased =
            e.code() == ErrorCode.CHECK_FAILED
                && request.awaitsRelease().test(shadow.reached().number());
        if (e.code() != ErrorCode.LOST_RACE && !mayBeReleased) {
          throw e;
        }
      }
    }
  }

  private void catchUpInBackground(ShadowBuild shadow) {
    long before = Long.MAX_VALUE;
    for (Version head = store.head(); ; head = store.head()) {
      long behind = shadow.versionsBehind(head);
      if (behind == 0 || behind >= before) {
        return;
      }
      shadow.catchUp(background, head);
      before = behind;
    }
  }

  /**
   * Keeps the run lock after losing a race to commit. The winner keeps the tables fresh meanwhile.
   * If it is another server with the same shadow build, it will soon pause its runs too, and then
   * one of the two cuts over.
   */
  private RunReport commitWithRetries(Request request, ShadowBuild shadow) {
    for (int attempt = 1; ; attempt++) {
      try {
        return commit(request, shadow);
      } catch (DeltaForgeException e) {
        if (e.code() != ErrorCode.LOST_RACE || attempt == ATTEMPTS_UNDER_RUN_LOCK) {
          throw e;
        }
      }
    }
  }

  private RunReport commit(Request request, ShadowBuild shadow) {
    Version head = store.head();
    if (isOf(request, head)) {
      return Engine.idleAt(head);
    }
    shadow.catchUp(runner, head);
    shadow.enforceChecks(request.deployment().getAsLong());
    request.beforeCommit().run();
    return shadow.commit(runner);
  }

  private static boolean isOf(Request request, Version version) {
    return version.job().equals(request.job().identity());
  }
}
