package dev.deltaforge.engine.run;

import dev.deltaforge.engine.cost.MapWork;
import dev.deltaforge.engine.input.InputChange;
import dev.deltaforge.engine.input.MapShare;
import dev.deltaforge.engine.input.OrderSweep;
import dev.deltaforge.engine.input.PendingInput;
import dev.deltaforge.engine.input.SourceCoordinator;
import dev.deltaforge.engine.job.Dependencies;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.operator.Operator.Role;
import dev.deltaforge.engine.plan.Plan;
import dev.deltaforge.engine.report.ProgressTracker;
import dev.deltaforge.engine.run.StageTask.TaskResult;
import dev.deltaforge.engine.state.StateEdit;
import dev.deltaforge.engine.state.StateEdit.Addition;
import dev.deltaforge.engine.task.LostBlockException;
import dev.deltaforge.engine.task.Stage;
import dev.deltaforge.engine.task.Workflow;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.RunReport.StageReport;
import dev.deltaforge.store.model.State;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;

/** Takes one workflow through a plan's stages, and audits each before the next builds on it. */
final class StageScheduler implements AutoCloseable {
  private final Plan plan;
  private final Workflow workflow;
  private final int slots;
  private final Function<Map<String, Integer>, CallShare> callShares;
  private final ProgressTracker tracker;
  private final SourceCoordinator<?, ?> source;
  private final ResultAccumulator totals;
  private final JobCode job;
  private final Dependencies.Report asked;

  /** What external stages have saved. A run that started again would repeat their effects. */
  private final List<Addition> externalWrites = new ArrayList<>();

  private TaskBuilder tasks;
  private BackfillRun replays;

  /** Null, unless this is an incremental run that has come to its maps. */
  private FanOutGuard fanOut;

  /** What the maps and the later stages are expected to cost, in bytes of input. */
  private long workBytes;

  /**
   * @param slots how many tasks the runner can run at once
   */
  StageScheduler(
      TaskBuilder tasks,
      SourceCoordinator<?, ?> source,
      int slots,
      Function<Map<String, Integer>, CallShare> callShares,
      Workflow workflow,
      ProgressTracker tracker,
      JobCode job) {
    this.job = job;
    this.asked = Dependencies.Report.of(job.graph());
    this.slots = slots;
    this.callShares = callShares;
    this.plan = tasks.plan();
    this.tasks = tasks;
    this.source = source;
    this.workflow = workflow;
    this.tracker = tracker;
    this.totals = new ResultAccumulator(plan, source);
  }

  /** Finds which keys have changed. Writes no file. */
  InputChange findChangedKeys() {
    run(Role.FINDS_KEYS);
    return source.found();
  }

  /** Reads the new records of those keys. Writes no file. */
  InputChange fetchChanges() {
    run(Role.READS_RECORDS);
    return source.found();
  }

  /** Maps a few of the changed records, to no effect. */
  MapWork sample() {
    return MapSample.take(this::runTracked, tasksOf(plan.mapStage()), source);
  }

  /**
   * Runs the maps and all later stages. The new state includes the run's measured costs.
   *
   * @throws FanOutException if the run should start again. No version will refer to its files
   */
  RunResult apply(ModeChoice choice, FanOutGuard guard, PendingInput pending, Runnable afterMaps) {
    fanOut = choice.isFull() ? null : guard;
    workBytes = Math.max(source.found().work.mappedBytes(), guard.foundBytes());
    TaskBuilder unsized = tasks;
    tasks = unsized.following(choice, workBytes);
    run(Role.MAPS_RECORDS);
    afterMaps.run();
    // If few records gave other rows, the later stages write as few files as a small run does.
    workBytes = Math.max(Math.min(workBytes, totals.mapped().effectiveBytes()), guard.foundBytes());
    tasks = unsized.following(choice, workBytes);
    run(Role.PROPAGATES);
    auditing(() -> Audit.checkDeferredWrites(totals.additions()));
    State start = choice.isFull() ? StateEdit.inputOf(tasks.base()) : tasks.base();
    State next = OrderSweep.notedIn(totals.applyTo(start, tasks.coordinators()), pending);
    Audit.checkState(plan, totals, start, next, pending.share().map(MapShare::isLast).orElse(true));
    // A later slice of a full run says nothing of what either kind of run costs.
    State measured =
        pending.share().isPresent() && !choice.isFull()
            ? guard.costs().resized(totals.mapped()).savedIn(withDependencies(next))
            : guard.recordCosts(withDependencies(next), choice, totals);
    if (!choice.isFull() && !guard.hasFannedOut(totals)) {
      measured = Parallelism.recordForecast(measured, pending, totals, tasks.thresholds());
    }
    return new RunResult(start, measured, choice, totals, workflow.counts());
  }

  /** Runs only the operators that a backfill needs, and adds what they write to {@code start}. */
  RunResult backfill(BackfillRun needed, State start, ModeChoice choice) {
    replays = needed;
    run(Role.MAPS_RECORDS);
    run(Role.PROPAGATES);
    State next = totals.applyTo(start, tasks.coordinators());
    Audit.checkReplays(plan, totals, needed);
    Audit.checkState(plan, totals, start, next, /* isAllMapped= */ true);
    return new RunResult(start, withDependencies(next), choice, totals, workflow.counts());
  }

  private State withDependencies(State next) {
    return new Dependencies(job, next).add(asked).savedIn(next);
  }

  /** Returns what the stages so far have cost, for a run that starts again without them. */
  RunResult.Prelude givenUp() {
    List<StageReport> stages =
        totals.stages().stream().map(it -> it.named(it.name() + " (before a restart)")).toList();
    return new RunResult.Prelude(stages, workflow.counts(), totals.bytesRead(), 0);
  }

  @Override
  public void close() {
    workflow.close();
  }

  private void run(Role role) {
    for (int stage : plan.stagesOf(role)) {
      List<StageTask> busy = tasksOf(stage);
      auditing(
          () -> {
            if (!busy.isEmpty()) {
              run(stage, busy);
            }
            Audit.checkShuffle(plan, stage, totals);
          });
    }
  }

  /**
   * How rows are combined and routed depends on their order and on the task's memory. So two
   * attempts of a sound job's task may differ, and a refusal then says nothing about the job.
   */
  private void auditing(Runnable work) {
    try {
      work.run();
    } catch (DeltaForgeException e) {
      if (e.code() != ErrorCode.AUDIT_FAILED) {
        // The job's code gets a stage's rows before the audit has seen them.
        boolean blamesJob =
            e.code() == ErrorCode.USER_CODE || e.code() == ErrorCode.NON_DETERMINISTIC;
        throw blamesJob && workflow.attemptsDiffered() ? LostBlockException.suspected(e) : e;
      } else if (workflow.attemptsDiffered()) {
        throw LostBlockException.madeDifferently(e);
      }
      throw workflow.mayLoseBlocks() ? LostBlockException.suspected(e) : e;
    }
  }

  private void run(int stage, List<StageTask> busy) {
    long start = System.nanoTime();
    List<TaskResult> results;
    try {
      results =
          isExternal(stage) ? runInWaves(stage, busy) : runAtOnce(stage, limited(stage, busy));
    } catch (FanOutException e) {
      if (!externalWrites.isEmpty()) {
        // An earlier stage's task was repeated for its lost output. The run cannot start again.
        throw new DeltaForgeException(
            ErrorCode.UNAVAILABLE,
            "A task's lost output could not be made again. Nothing was published; run again.",
            e);
      }
      totals.enterStopped(stage, busy.size(), System.nanoTime() - start);
      throw e;
    }
    totals.enter(stage, results, System.nanoTime() - start);
  }

  /** An external stage sends nothing, so its tasks can be run a few at a time. */
  private List<TaskResult> runInWaves(int stage, List<StageTask> busy) {
    Map<String, Integer> limits = new HashMap<>();
    plan.inStage(stage).forEach(it -> limits.putAll(it.operator().callLimits()));
    List<TaskResult> results = new ArrayList<>();
    while (results.size() < busy.size()) {
      try (CallShare share = callShares.apply(limits)) {
        int size = Math.min(busy.size() - results.size(), Math.min(slots, share.mostTasks()));
        List<StageTask> wave =
            busy.subList(results.size(), results.size() + size).stream()
                .map(task -> task.inWaveOf(size * share.divisor()))
                .toList();
        for (TaskResult result : runAtOnce(stage, wave)) {
          externalWrites.addAll(TaskResult.writtenBy(result.steps()));
          results.add(result);
        }
      }
    }
    return results;
  }

  private List<TaskResult> runAtOnce(int stage, List<StageTask> busy) {
    List<TaskResult> results =
        runTracked(new Stage<>(stage, plan.nameOf(stage), sendsTo(stage), busy));
    Audit.checkOneResultEach(busy, results);
    results.forEach(result -> asked.add(result.asked()));
    results.forEach(result -> tracker.requests().add(result.requests()));
    tasks.coordinators().acceptAndCheck(results);
    return results;
  }

  private boolean isExternal(int stage) {
    return plan.inStage(stage).get(0).operator().placement() == Operator.Placement.EXTERNAL;
  }

  private List<StageTask> limited(int stage, List<StageTask> busy) {
    if (fanOut == null || plan.roleOf(stage) != Role.PROPAGATES || !externalWrites.isEmpty()) {
      return busy;
    } else if (plan.inStage(stage).stream()
        .allMatch(it -> it.operator().placement() == Operator.Placement.SKEW_PATH)) {
      // It only reduces. Most rows of the later stages pass it by, and say nothing of its own.
      return busy;
    }
    RowLimit limit = fanOut.limitFor(stage, totals);
    return busy.stream().map(task -> task.within(limit)).toList();
  }

  private List<TaskResult> runTracked(Stage<TaskResult> stage) {
    return tracker.run(workflow, stage, plan.lastStage() + 1);
  }

  private List<StageTask> tasksOf(int stage) {
    BitSet shards = totals.shardsSentTo(stage);
    TaskBuilder now =
        externalWrites.isEmpty()
            ? tasks
            : tasks.reading(new StateEdit(tasks.base()).addAll(externalWrites).finish());
    return replays == null
        ? now.of(stage, shards, defersWrites(stage))
        : replays.tasksOf(stage, now, shards);
  }

  private List<Integer> sendsTo(int stage) {
    if (isExternal(stage)) {
      return List.of();
    }
    Set<Integer> stages = new TreeSet<>(plan.stagesAfter(stage));
    if (defersWrites(stage)) {
      stages.add(plan.savingStage());
    }
    return List.copyOf(stages);
  }

  private boolean defersWrites(int stage) {
    return plan.roleOf(stage).writes()
        && stage < plan.savingStage()
        && !isExternal(stage)
        && !tasks.full()
        && workBytes <= tasks.thresholds().spills().smallRunBytes() * tasks.shards().count();
  }
}
