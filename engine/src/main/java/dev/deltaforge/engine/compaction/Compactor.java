package dev.deltaforge.engine.compaction;

import static java.util.stream.Collectors.groupingBy;

import dev.deltaforge.engine.input.CompactionBudget;
import dev.deltaforge.engine.input.InputCompaction;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.report.ProgressTracker;
import dev.deltaforge.engine.report.ShardRunner;
import dev.deltaforge.engine.shuffle.Shards;
import dev.deltaforge.engine.state.Destination;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Thresholds;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Runs compactions, and checks that each writes exactly the sum of what it read. For one thread,
 * but any may {@link #abandon} it.
 */
public final class Compactor {
  private static final long LEAST_BUDGET = 1 << 20;

  /** A job is short if so many like it make one of the usual size. */
  private static final int SHORT_JOBS_A_JOB = 4;

  private final Runner runner;
  private final Thresholds.Compaction thresholds;
  private final int partitions;
  private final ShardRunner shardRunner;
  private boolean hasDoneALongRound;
  private boolean isInARun;

  /** The compacted state, and how many bytes were read to make it. */
  public record Round(State state, long bytes) {}

  public Compactor(Runner runner, JobCode job, int partitions, ProgressTracker tracker) {
    this.shardRunner = new ShardRunner(runner, job, tracker);
    this.runner = runner;
    this.thresholds = runner.thresholds().compaction();
    this.partitions = partitions;
  }

  /** Returns how many bytes may be compacted after a run that wrote this many. */
  public static long budgetFor(long bytesWritten) {
    return Math.max(LEAST_BUDGET, CompactionPolicy.BUDGET_FACTOR * bytesWritten);
  }

  /** Does one round of the compactions that are worth doing in a pause, if there are any. */
  public Optional<Round> worthwhile(
      State state, long budgetBytes, Destination destination, LongRounds others) {
    boolean mayBeLong = others.pausesSuffice();
    Shards shards = finestShards(state);
    var budget =
        new CompactionBudget(
            budgetBytes, mayBeLong ? thresholds.roundBytes() : shortBytes(), shards);
    var limits =
        new JobLimits(
            budget, others.busy(), mayBeLong ? Long.MAX_VALUE : shortBytes(), others::want);
    List<CompactionJob> jobs = CompactionPolicy.WORTHWHILE.choose(state, 0, limits, thresholds);
    if (jobs.isEmpty()) {
      InputCompaction bodies = InputCompaction.worthwhile(state, budget, runner.thresholds());
      return bodies.isEmpty()
          ? Optional.empty()
          : Optional.of(new Round(run(bodies, state, destination), bodies.bytes()));
    }
    boolean isLong = jobs.stream().anyMatch(job -> job.bytes() > shortBytes());
    try {
      State compacted = merge(jobs, state, destination).replacing(state);
      hasDoneALongRound |= isLong;
      return Optional.of(new Round(compacted, CompactionJob.bytesOf(jobs)));
    } finally {
      if (isLong && !hasDoneALongRound) {
        others.noteShortPause();
      }
    }
  }

  /**
   * Does in {@code next} the compactions that were overdue already in {@code kept}, the segments
   * that it inherited. So no run waits for the compaction of what it wrote itself. It leaves to
   * {@code others} the jobs that would take longer than the run did.
   */
  public State overdue(
      State kept,
      State next,
      List<Segment> written,
      long bytesWritten,
      Destination destination,
      LongRounds others) {
    isInARun = true;
    Optional<OverdueWindow> window = OverdueWindow.of(kept, written, partitions);
    State judged = window.map(it -> it.partOf(kept)).orElse(kept);
    State state = window.map(it -> it.passedIn(next)).orElse(next);
    Shards shards = finestShards(next);
    // Bodies are far quicker to write than rows are to merge, so they pay only for other bodies.
    long forRows = budgetFor(Segment.bytesOf(written));
    long longest =
        others.isEnabled() ? Math.max(shortBytes(), forRows / shards.count()) : Long.MAX_VALUE;
    var limits =
        new JobLimits(overdueBudget(forRows, shards), others.busy(), longest, others::want);
    int first = window.map(OverdueWindow::first).orElse(0);
    List<CompactionJob> jobs = CompactionPolicy.OVERDUE.choose(judged, first, limits, thresholds);
    if (!jobs.isEmpty()) {
      state = merge(jobs, state, destination).replacing(state);
    }
    var left = overdueBudget(budgetFor(bytesWritten) - CompactionJob.bytesOf(jobs), shards);
    return run(
        InputCompaction.overdue(judged, state, left, runner.thresholds()), state, destination);
  }

  private CompactionBudget overdueBudget(long bytes, Shards shards) {
    return new CompactionBudget(
        bytes, Math.max(thresholds.roundBytes(), bytes / shards.count()), shards);
  }

  /** Returns the jobs of a round that no run will interrupt. */
  List<CompactionJob> chooseLong(State state, long budgetBytes) {
    var budget = new CompactionBudget(budgetBytes, thresholds.roundBytes(), finestShards(state));
    return CompactionPolicy.WORTHWHILE.choose(state, 0, JobLimits.of(budget), thresholds);
  }

  /** Returns the size of a job that any run can wait for, and most pauses have room for. */
  long shortBytes() {
    return Math.max(1, thresholds.jobBytes() / SHORT_JOBS_A_JOB);
  }

  /**
   * Reads every row and body of the state. Fails unless each segment has the digest that it claims,
   * and every kept record has its body.
   */
  public void check(State state) {
    List<CompactionJob> jobs = new ArrayList<>();
    state
        .sets()
        .forEach(
            (set, segments) ->
                segments.forEach(
                    segment -> jobs.add(new CompactionJob(set, List.of(segment), false))));
    Shards shards = shardsFor(state.bytes());
    List<DigestTask> tasks = new ArrayList<>();
    byShard(jobs, shards).forEach((shard, own) -> tasks.add(new DigestTask(shard, own)));
    var found = shardRunner.run("check the saved files", shards.count(), tasks).results();
    for (int task = 0; task < tasks.size(); task++) {
      for (int i = 0; i < found.get(task).size(); i++) {
        tasks.get(task).jobs().get(i).checkSumIs(found.get(task).get(i));
      }
    }
    run(InputCompaction.ofAll(state), state, Destination.NOWHERE);
  }

  /** Makes the compactions in progress, and all later ones, fail soon. Does not wait. */
  public void abandon() {
    shardRunner.abandon();
  }

  CompactedSegments merge(List<CompactionJob> jobs, State state, Destination destination) {
    Shards shards = shardsFor(CompactionJob.bytesOf(jobs));
    Shards finest = finestShards(state);
    List<CompactionTask> tasks = new ArrayList<>();
    byShard(jobs, shards)
        .forEach(
            (shard, own) ->
                tasks.add(
                    new CompactionTask(
                        shard, finest, destination, thresholds.segmentBytes(), own, isInARun)));
    List<ArrayList<List<Segment>>> made =
        shardRunner.run("compact", shards.count(), tasks).results();
    CompactedSegments compacted = new CompactedSegments();
    for (int task = 0; task < tasks.size(); task++) {
      for (int i = 0; i < tasks.get(task).jobs().size(); i++) {
        compacted.add(tasks.get(task).jobs().get(i), made.get(task).get(i));
      }
    }
    return compacted;
  }

  private static Map<Integer, List<CompactionJob>> byShard(
      List<CompactionJob> jobs, Shards shards) {
    return jobs.stream().collect(groupingBy(job -> shards.of(job.middlePartition())));
  }

  private State run(InputCompaction bodies, State state, Destination destination) {
    return bodies.isEmpty()
        ? state
        : bodies.run(
            shardRunner, shardsFor(bodies.bytes()), destination, thresholds.segmentBytes());
  }

  /** Compaction stays on the preferred workers, which will read what it writes. */
  private Shards shardsFor(long bytes) {
    return new Shards(runner.shards(bytes, partitions), partitions);
  }

  private Shards finestShards(State state) {
    return new Shards(runner.shardsOnOffer(state.bytes(), partitions), partitions);
  }
}
