package dev.deltaforge.engine.run;

import dev.deltaforge.engine.compaction.Compactor;
import dev.deltaforge.engine.cost.CostModel;
import dev.deltaforge.engine.input.InputChange;
import dev.deltaforge.engine.input.MapShare;
import dev.deltaforge.engine.input.PendingInput;
import dev.deltaforge.engine.input.SourceCoordinator;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.operator.Coordinator;
import dev.deltaforge.engine.operator.SavedRows;
import dev.deltaforge.engine.plan.Plan;
import dev.deltaforge.engine.report.ProgressTracker;
import dev.deltaforge.engine.run.ModeChoice.ModeSelector;
import dev.deltaforge.engine.shuffle.Shards;
import dev.deltaforge.engine.state.Destination;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.engine.state.StateEdit.Addition;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Workflow;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.PoisonRecordException;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.State;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.slf4j.LoggerFactory;

/**
 * Computes the state that follows from a state and pending batches. Publishes nothing.
 *
 * @param irreplaceable collects durable segments that cannot be computed again, such as the answers
 *     of costly maps, so that a failed run need not waste them
 * @param afterMaps is called once the pending records are mapped, and may end the run by throwing
 * @param goesPastPoison whether poison records will be quarantined, so that slices need not stop
 * @param isBuild whether the live job's runs go on beside it
 */
public record Run(
    Store store,
    Runner runner,
    JobCode job,
    ProgressTracker tracker,
    List<Addition> irreplaceable,
    Runnable afterMaps,
    boolean goesPastPoison,
    boolean isBuild) {
  public static Run on(Store store, Runner runner, JobCode job, ProgressTracker tracker) {
    return new Run(store, runner, job, tracker, new ArrayList<>(), () -> {}, false, false);
  }

  public Run with(JobCode other) {
    return new Run(
        store, runner, other, tracker, irreplaceable, afterMaps, goesPastPoison, isBuild);
  }

  public Run with(Runner other) {
    return new Run(store, other, job, tracker, irreplaceable, afterMaps, goesPastPoison, isBuild);
  }

  public Run afterMaps(Runnable action) {
    return new Run(store, runner, job, tracker, irreplaceable, action, goesPastPoison, isBuild);
  }

  public Run pastPoison() {
    return new Run(store, runner, job, tracker, irreplaceable, afterMaps, true, isBuild);
  }

  public Run asBuild() {
    return new Run(store, runner, job, tracker, irreplaceable, afterMaps, goesPastPoison, true);
  }

  public int partitions() {
    return store.partitions();
  }

  public Compactor compactor() {
    return new Compactor(runner, job, partitions(), tracker);
  }

  /** Returns the audited result, whose files are durable. */
  public RunResult compute(
      State base, PendingInput pending, ModeChoice requested, Destination destination) {
    try {
      return launch(base, pending, requested, destination);
    } catch (DeltaForgeException e) {
      boolean mayFollowSavedRows =
          e.code() == ErrorCode.USER_CODE
              && !(e instanceof PoisonRecordException)
              && Plan.of(job.graph()).planNodes().stream()
                  .anyMatch(it -> it.operator() instanceof SavedRows);
      if (!mayFollowSavedRows) {
        throw e;
      }
      // Saved rows do not tell their records. So the maps run again, with those that follow such
      // rows, and the run ends there: with the records at fault, or else as it did before.
      Runnable noRecordFails =
          () -> {
            throw e;
          };
      return afterMaps(noRecordFails)
          .launch(base, pending.tryingLaterMaps(), requested, destination);
    }
  }

  private RunResult launch(
      State base, PendingInput pending, ModeChoice requested, Destination destination) {
    pending.checkDeclaredIn(job.graph());
    if (requested.jobChanged()) {
      // No phase has made the state this job's.
      return launch(base, pending, ModeChoice.full(requested.reason()), destination);
    }
    long shareBytes = pending.share().map(MapShare::bytes).orElse(0L);
    if (shareBytes > 0) {
      Parallelism wide =
          requested.isFull()
              ? Parallelism.onAllMachines(runner, partitions(), shareBytes)
              : Parallelism.of(runner, partitions(), shareBytes);
      return compute(base, pending, destination, new Launch(requested, wide, false, shareBytes));
    }
    boolean readsAll = requested.isFull() || !pending.replaced().isEmpty();
    long bytes =
        readsAll
            ? pending.bytes() + costsOf(base).kept().bytes()
            : Parallelism.forecastBytes(pending, base, runner.thresholds()) + leastWorkBytes(base);
    long compared = readsAll ? bytes : pending.bytes() + leastWorkBytes(base);
    Parallelism parallelism =
        requested.isFull()
            ? Parallelism.onAllMachines(runner, partitions(), bytes)
            : Parallelism.first(runner, partitions(), bytes, compared);
    return compute(
        base, pending, destination, new Launch(requested, parallelism, requested.isOpen(), 0));
  }

  /** How a run starts, or starts again. The last two fields are those of {@link FanOutGuard}. */
  private record Launch(
      ModeChoice choice, Parallelism parallelism, boolean mayTurnFull, long foundBytes) {}

  /** Starts again on more machines, or as a full run, if the changes turn out to need that. */
  private RunResult compute(
      State base, PendingInput pending, Destination destination, Launch launch) {
    ModeChoice requested = launch.choice;
    Parallelism parallelism = launch.parallelism;
    CostModel costs = costsOf(base);
    ModeChoice choice = requested;
    Launch again;
    RunResult.Prelude givenUp;
    Plan plan = Plan.of(job.graph());
    try (StageScheduler stages =
        open(plan, parallelism, base, pending, destination, requested.isFull())) {
      Optional<Parallelism> wider =
          parallelism.widenedFor(likelyBytes(stages.findChangedKeys(), pending));
      long allBytes = 0;
      if (wider.isEmpty()) {
        InputChange delta = stages.fetchChanges();
        if (requested.isOpen()) {
          choice = new ModeSelector(costs, delta, SetNames.recordsIn(base)).choose(stages::sample);
        }
        allBytes = delta.work.appliedTo(costs.kept()).bytes();
        wider = parallelism.widenedFor(choice.isFull() ? allBytes : delta.work.mappedBytes());
      }
      if (wider.isPresent()) {
        again = new Launch(choice, wider.get(), launch.mayTurnFull, launch.foundBytes);
      } else {
        RowProfile profile = RowProfile.of(base, job.identity());
        FanOutGuard guard =
            new FanOutGuard(
                runner.thresholds().fanOut(),
                costs,
                profile,
                RowProfile.grownIn(base, job.identity()),
                choice.isFull() ? RowLimit.NEVER : parallelism.bytesToWiden(),
                launch.mayTurnFull,
                launch.foundBytes);
        try {
          return stages.apply(choice, guard, pending, afterMaps);
        } catch (FanOutException found) {
          again = startAfter(found, parallelism.place(), choice, guard, allBytes);
        }
      }
      givenUp = stages.givenUp();
    }
    return compute(base, pending, destination, again).after(givenUp);
  }

  /** Starts the plan's coordinators, and opens a workflow for its stages. */
  StageScheduler open(
      Plan plan,
      Parallelism parallelism,
      State base,
      PendingInput pending,
      Destination destination,
      boolean full) {
    Runner place = parallelism.place();
    Shards shards = parallelism.shards();
    var context =
        new Coordinator.Context(store, job, place, shards, base, destination, irreplaceable);
    SourceCoordinator<?, ?> source = Plan.startSource(job.graph(), context, pending);
    TaskBuilder tasks =
        new TaskBuilder(
            plan,
            new Coordinators(plan, context, source),
            runner.thresholds(),
            shards,
            destination,
            base,
            full);
    Workflow workflow = place.open(job, shards.count());
    return new StageScheduler(
        tasks,
        source,
        place.slots(),
        // A dry run makes no calls, and so shares with nobody.
        limits ->
            destination.isDryRun()
                ? CallShare.take(new Object(), /* isBuild= */ false, limits)
                : CallShare.take(store, isBuild, limits),
        workflow,
        tracker,
        job);
  }

  /**
   * Each restart on more shards expects several times the work of the last, so there are few of
   * them.
   */
  private Launch startAfter(
      FanOutException found, Runner place, ModeChoice choice, FanOutGuard guard, long allBytes) {
    String why =
        String.format(
            Locale.ROOT,
            "%s; but in '%s' the change fans out to some %,d more rows",
            choice.reason(),
            found.operator,
            found.rowsLeft);
    LoggerFactory.getLogger(Run.class).info("The run begins anew: {}.", why);
    if (found.exceedsFullRun) {
      ModeChoice full = ModeChoice.full(why + ", which cost more than a full run");
      return new Launch(full, Parallelism.of(place, partitions(), allBytes), false, 0);
    }
    long bytes =
        (long)
            Math.min(
                Parallelism.MOST_BYTES, (found.rowsLeft + 1.0) * guard.thresholds().rowBytes());
    Parallelism wider = Parallelism.of(place, partitions(), bytes);
    return new Launch(new ModeChoice(choice.mode(), why), wider, guard.mayTurnFull(), bytes);
  }

  /** Estimates what the maps will read, if the changed lines are as long as the average line. */
  private static long likelyBytes(InputChange keys, PendingInput pending) {
    return keys.work.old().bytes()
        + Math.round((keys.inserted + keys.updated) * pending.meanRecordBytes());
  }

  private long leastWorkBytes(State base) {
    return Plan.of(job.graph()).planNodes().stream()
        .mapToLong(planNode -> planNode.operator().leastWorkBytes(base))
        .sum();
  }

  private CostModel costsOf(State state) {
    return CostModel.of(state, job.identity());
  }
}
