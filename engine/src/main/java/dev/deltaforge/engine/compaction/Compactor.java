package dev.deltaforge.engine.compaction;

import static java.util.stream.Collectors.groupingBy;

import dev.deltaforge.engine.input.InputCompaction;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.report.ProgressTracker;
import dev.deltaforge.engine.report.ShardRunner;
import dev.deltaforge.engine.shuffle.Shards;
import dev.deltaforge.engine.state.CompactionBudget;
import dev.deltaforge.engine.state.DeadBytes;
import dev.deltaforge.engine.state.Destination;
import dev.deltaforge.engine.state.StateEdit;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Thresholds;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Digest;
import dev.deltaforge.zset.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Runs compactions, and checks that each writes exactly the sum of what it read. For one thread,
 * but any may {@link #abandon} it.
 */
public final class Compactor {
  private static final long LEAST_BUDGET = 1 << 20;

  private final Runner runner;
  private final Thresholds.Compaction thresholds;
  private final int partitions;
  private final ShardRunner shardRunner;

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

  /** Does one round of the compactions that are worth doing, if there are any. */
  public Optional<Round> worthwhile(State state, long budgetBytes, Destination destination) {
    var round = new CompactionBudget(budgetBytes, thresholds.roundBytes(), finestShards(state));
    List<CompactionJob> jobs = CompactionPolicy.WORTHWHILE.choose(state, 0, round, thresholds);
    if (!jobs.isEmpty()) {
      return Optional.of(new Round(run(jobs, state, destination), bytesOf(jobs)));
    }
    InputCompaction bodies = InputCompaction.worthwhile(state, round, runner.thresholds());
    return bodies.isEmpty()
        ? Optional.empty()
        : Optional.of(new Round(run(bodies, state, destination), bodies.bytes()));
  }

  /**
   * Does in {@code next} the compactions that were overdue already in {@code kept}, the segments
   * that it inherited. So no run waits for the compaction of what it wrote itself.
   */
  public State overdue(
      State kept, State next, List<Segment> written, long budgetBytes, Destination destination) {
    Shards shards = finestShards(next);
    long share = Math.max(thresholds.roundBytes(), budgetBytes / shards.count());
    var budget = new CompactionBudget(budgetBytes, share, shards);
    return OverdueWindow.of(kept, written, partitions)
        .map(
            window ->
                overdue(
                    window.partOf(kept),
                    window.first(),
                    window.passedIn(next),
                    budget,
                    destination))
        .orElseGet(() -> overdue(kept, 0, next, budget, destination));
  }

  private State overdue(
      State kept,
      int firstPartition,
      State next,
      CompactionBudget budget,
      Destination destination) {
    List<CompactionJob> jobs =
        CompactionPolicy.OVERDUE.choose(kept, firstPartition, budget, thresholds);
    State compacted = run(jobs, next, destination);
    return run(
        InputCompaction.overdue(kept, compacted, budget, runner.thresholds()),
        compacted,
        destination);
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
    run(jobs, state, Destination.NOWHERE);
    run(InputCompaction.ofAll(state), state, Destination.NOWHERE);
  }

  /** Makes the compactions in progress, and all later ones, fail soon. Does not wait. */
  public void abandon() {
    shardRunner.abandon();
  }

  private State run(List<CompactionJob> jobs, State state, Destination destination) {
    if (jobs.isEmpty()) {
      return state;
    }
    Shards shards = shardsFor(bytesOf(jobs));
    Shards finest = finestShards(state);
    List<CompactionTask> tasks = new ArrayList<>();
    jobs.stream()
        .collect(groupingBy(job -> shards.of(job.middlePartition())))
        .forEach(
            (shard, own) ->
                tasks.add(
                    new CompactionTask(
                        shard, finest, destination, thresholds.segmentBytes(), own)));
    String name = destination.equals(Destination.NOWHERE) ? "check the saved files" : "compact";
    List<ArrayList<List<Segment>>> made = shardRunner.run(name, shards.count(), tasks).results();
    StateEdit edit = new StateEdit(state);
    DeadBytes dead = new DeadBytes(state);
    for (int task = 0; task < tasks.size(); task++) {
      for (int i = 0; i < tasks.get(task).jobs().size(); i++) {
        CompactionJob job = tasks.get(task).jobs().get(i);
        replace(job, made.get(task).get(i), edit);
        dead.add(job.segments());
      }
    }
    return dead.notedIn(edit.finish());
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
    return shardsFor(state.bytes());
  }

  private static long bytesOf(List<CompactionJob> jobs) {
    return jobs.stream().mapToLong(CompactionJob::bytes).sum();
  }

  private static void replace(CompactionJob job, List<Segment> made, StateEdit edit) {
    Digest read = Segment.digestOf(job.segments());
    Digest written = Segment.digestOf(made);
    if (!read.equals(written)) {
      throw new DeltaForgeException(
          ErrorCode.AUDIT_FAILED,
          "The rows of %s in %s should add up to %s, but add up to %s. Nothing was published."
              .formatted(job.set(), job.segments().get(0).file(), read, written));
    }
    edit.remove(job.set(), job.segments());
    edit.add(job.set(), made);
  }
}
