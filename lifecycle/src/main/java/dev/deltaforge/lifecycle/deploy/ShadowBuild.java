package dev.deltaforge.lifecycle.deploy;

import dev.deltaforge.engine.NextVersion;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.report.ProgressTracker;
import dev.deltaforge.engine.run.ModeChoice;
import dev.deltaforge.engine.run.Run;
import dev.deltaforge.engine.run.RunPhase;
import dev.deltaforge.engine.run.RunResult;
import dev.deltaforge.engine.state.SetNames.AnswerSets;
import dev.deltaforge.engine.state.StateEdit.Addition;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.lifecycle.check.Checks;
import dev.deltaforge.lifecycle.costly.SavedAnswers;
import dev.deltaforge.lifecycle.quarantine.AutoQuarantine;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.protocol.TaskCounts;
import dev.deltaforge.store.Branch;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Operation;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.store.read.Candidate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * A new job's state on a {@link Branch}, which follows the versions that the old job publishes.
 *
 * <p>It catches up by the difference between two versions' kept input, as a rollback does in the
 * other direction. So it needs no batches, and it maps only the net change, whatever snapshots,
 * rollbacks and quarantines came in between. The audit then requires that it keeps exactly the
 * records of the version that it has reached. For one thread.
 */
final class ShadowBuild implements AutoCloseable {
  private static final ModeChoice CATCH_UP = new ModeChoice(Mode.AUTO, "the new job catches up");

  private final Store store;
  private final Branch branch;
  private final JobCode job;
  private final ProgressTracker tracker;
  private final RunPhase phases;
  private final long startNanos = System.nanoTime();
  private final List<RunReport> catchUps = new ArrayList<>();

  /** What costly maps have answered in its runs, which so far is only in the branch's files. */
  private final List<Addition> answers = new ArrayList<>();

  /** The state reflects this version's input, and then {@link #batches}. */
  private Version reached;

  private List<Batch> batches;
  private RunResult outcome;

  ShadowBuild(Store store, Branch branch, JobCode job, ProgressTracker tracker, RunPhase phases) {
    this.phases = phases;
    this.store = store;
    this.branch = branch;
    this.job = job;
    this.tracker = tracker;
  }

  /** Runs the new job on the branch's base, and on batches that follow it. */
  void build(Runner runner, List<Batch> pending, Mode mode) {
    reached = branch.base();
    batches = pending;
    outcome =
        compute(
            new NextVersion(branch.draft(reached), store.state(reached.number())),
            runner,
            pending.stream().map(AutoQuarantine::seenByOthers).toList(),
            ModeChoice.before(reached, pending, job, mode));
    if (mode == Mode.FULL) {
      // Its own lease and deployment stand in the way of what lies outside the versions' files.
      outcome = outcome.notErased(List.of("this run has switched to a new job"));
    }
  }

  Version reached() {
    return reached;
  }

  /** Returns how many versions it would have to catch up with. */
  long versionsBehind(Version head) {
    return head.number() - reached.number();
  }

  void catchUp(Runner runner, Version head) {
    if (versionsBehind(head) == 0) {
      return;
    }
    // Even on the same batches, the old job may have quarantined records, or published other
    // answers for a costly map.
    if (head.inputVersion() != reached.inputVersion() + batches.size()
        || batches.stream().anyMatch(AutoQuarantine::isAutomatic)
        || !AnswerSets.in(store.state(head.number())).isEmpty()) {
      long start = System.nanoTime();
      Batch forward =
          Batch.of("", "", "", Instant.EPOCH, new Operation.Rollback(head.number(), Map.of()));
      RunResult later =
          compute(
              new NextVersion(branch.draft(asOwn(reached)), outcome.state()),
              runner,
              List.of(forward),
              CATCH_UP);
      Duration wall = Duration.ofNanos(System.nanoTime() - start);
      catchUps.add(
          later.report(
              job.graph(), head.number(), head.inputVersion(), wall, ProgressTracker.unwatched()));
      outcome = outcome.endingAs(later);
    }
    reached = head;
    batches = List.of();
  }

  /** Throws {@code CHECK_FAILED} unless the state may follow the version that it has reached. */
  void enforceChecks(long deployment) {
    Supplier<String> candidate =
        new Deployments(store).isOnHold(deployment) ? this::saveCandidate : null;
    outcome =
        new Checks(store, reached, job, deployment).enforce(outcome, batches.size(), candidate);
  }

  /** Stops showing progress, until there is more to do. */
  void pause() {
    tracker.pause();
  }

  private String saveCandidate() {
    return Candidate.of(reached.number(), outcome.tables(job.graph()), outcome.state())
        .saveIn(store.storage(), branch.draft(reached).stateFolder());
  }

  /** Publishes the state after the version that it has reached, or throws {@code LOST_RACE}. */
  RunReport commit(Runner runner) {
    RunResult all = catchUps.isEmpty() ? outcome : outcome.after(costOfCatchingUp());

    return new NextVersion(branch.draft(reached), all.state())
        .commit(run(runner), batches, all, startNanos);
  }

  /**
   * If the build was not published, keeps its costly maps' answers for the next one. Call this
   * before closing the branch.
   */
  @Override
  public void close() {
    if (!branch.mayBePublished()) {
      SavedAnswers.keepUncommitted(store, job, answers);
    }
  }

  private RunResult compute(
      NextVersion next, Runner runner, List<Batch> pending, ModeChoice choice) {
    Run run = run(runner);
    try {
      return next.compute(next.start(run, pending, choice), phases);
    } finally {
      answers.addAll(run.irreplaceable());
    }
  }

  /** Describes the state that a catch-up starts from, which is no longer the old job's. */
  private Version asOwn(Version version) {
    return new Version(
        version.number(),
        version.inputVersion(),
        version.published(),
        List.of(),
        job.identity(),
        outcome.tables(job.graph()),
        version.report());
  }

  /** Reports all rounds as one stage, with a task for each. */
  private RunResult.Prelude costOfCatchingUp() {
    long[] walls = catchUps.stream().mapToLong(it -> nanos(it.wallS())).toArray();
    long cpu = catchUps.stream().mapToLong(it -> nanos(it.cpuS())).sum();
    return new RunResult.Prelude(
        List.of(
            RunReport.StageReport.of(
                "catch up", LongStream.of(walls).sum(), cpu, LongStream.of(walls), List.of())),
        catchUps.stream().map(RunReport::tasks).reduce(TaskCounts.NONE, TaskCounts::plus),
        catchUps.stream().mapToLong(RunReport::bytesRead).sum(),
        catchUps.stream().mapToLong(RunReport::bytesWritten).sum());
  }

  private Run run(Runner runner) {
    return Run.on(store, runner, job, tracker).asBuild();
  }

  private static long nanos(double seconds) {
    return Math.round(seconds * 1e9);
  }
}
