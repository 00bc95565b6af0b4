package dev.deltaforge.lifecycle;

import dev.deltaforge.engine.Engine;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.JobIdentity;
import dev.deltaforge.engine.run.ModeChoice;
import dev.deltaforge.engine.run.Phases;
import dev.deltaforge.engine.run.RunPhase;
import dev.deltaforge.engine.run.RunPhase.Start;
import dev.deltaforge.engine.run.RunResult;
import dev.deltaforge.engine.state.SetNames.AnswerSets;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.lifecycle.backfill.Backfill;
import dev.deltaforge.lifecycle.backfill.BackfillPlan;
import dev.deltaforge.lifecycle.check.Checks;
import dev.deltaforge.lifecycle.check.Holds;
import dev.deltaforge.lifecycle.costly.SavedAnswers;
import dev.deltaforge.lifecycle.deploy.BundleSweep;
import dev.deltaforge.lifecycle.deploy.DeploymentRemnants;
import dev.deltaforge.lifecycle.deploy.EarlierSqlJobs;
import dev.deltaforge.lifecycle.deploy.Jobs;
import dev.deltaforge.lifecycle.deploy.UndeclaredInputs;
import dev.deltaforge.lifecycle.quarantine.AutoQuarantine;
import dev.deltaforge.lifecycle.quarantine.PoisonPolicy;
import dev.deltaforge.lifecycle.quarantine.Suspects;
import dev.deltaforge.lifecycle.rollback.RollbackPhase;
import dev.deltaforge.protocol.Hold;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.PendingRollback;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Version;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * All the phases around a run. They are listed from the outside in, each after the condition under
 * which it has work.
 */
public final class Lifecycle implements Phases {
  private final PoisonPolicy poison;

  private final boolean quarantinesAutomatically;
  private final Suspects suspects = new Suspects();

  Lifecycle(PoisonPolicy poison) {

    this.poison = poison;
    quarantinesAutomatically = poison.quarantines();
  }

  /** Returns an engine whose runs fail on a poison record. */
  public static Engine engine(Store store, Runner runner) {
    return engine(store, runner, PoisonPolicy.FAIL);
  }

  public static Engine engine(Store store, Runner runner, PoisonPolicy poison) {
    return new Engine(store, runner, new Lifecycle(poison));
  }

  @Override
  public RunPhase aroundAttempts() {
    return RunPhase.NONE
        .then(Checks::applyTo, Checks::around)
        .then(
            start -> quarantinesAutomatically || start.has(Batch.Kind.QUARANTINE),
            (start, rest) -> new AutoQuarantine(start, poison, suspects, rest).run())
        // The phase before may take in further batches.
        .then(Lifecycle::hasBatchesOfUndeclaredInputs, UndeclaredInputs::around);
  }

  @Override
  public RunPhase inEachAttempt() {
    return RunPhase.NONE
        .then(EarlierSqlJobs::isSql, EarlierSqlJobs::around)
        .then(start -> start.has(Batch.Kind.ROLLBACK), RollbackPhase::around)
        .then(Lifecycle::involvesAnswers, SavedAnswers::around)
        .then(
            start -> start.choice().jobChanged(), (start, rest) -> new Backfill(start, rest).run())
        // Only the run itself finds out whether it is a full one.
        .then(Lifecycle::saveSignaturesIfFull);
  }

  @Override
  public Optional<Long> approvedInput(Store store, Version head, JobCode job) {
    return job.graph().checks().isEmpty()
        ? Optional.empty()
        : new Holds(store)
            .approvedRun(head, it -> JobIdentity.areOfOneDeployment(it, job.identity()))
            .map(Hold::inputVersion);
  }

  @Override
  public ModeChoice foresee(JobCode job, State state, ModeChoice requested) {
    return Backfill.foresee(BackfillPlan.of(job, state), requested);
  }

  @Override
  public List<String> eraseRemnants(Store store, Version base) {
    return DeploymentRemnants.erase(store, base);
  }

  @Override
  public void checkCodeIn(Store store) {
    Jobs.checkJars(store);
  }

  @Override
  public List<DamagedFileException> damageInOlderCode(Store store) {
    return BundleSweep.damageInOlderBundles(store);
  }

  private static boolean hasBatchesOfUndeclaredInputs(Start start) {
    return Batch.byInput(PendingRollback.of(start.batches()).later()).stream()
        .anyMatch(it -> !start.job().hasInput(it.input()));
  }

  private static boolean involvesAnswers(Start start) {
    return start.hasCostlyMaps() || !AnswerSets.in(start.state()).isEmpty();
  }

  private static RunResult saveSignaturesIfFull(Start start, Function<Start, RunResult> rest) {
    JobCode job = start.job();
    RunResult outcome = rest.apply(start);
    return outcome.isFull() ? BackfillPlan.of(job, State.EMPTY).recordedIn(outcome) : outcome;
  }
}
