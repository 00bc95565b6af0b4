package dev.deltaforge.engine.run;

import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.engine.compaction.Compactor;
import dev.deltaforge.engine.compaction.LongRounds;
import dev.deltaforge.engine.report.ProgressTracker;
import dev.deltaforge.engine.state.DeadBytes;
import dev.deltaforge.engine.state.Destination;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.protocol.TaskCounts;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Table;
import dev.deltaforge.zset.Segment;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The state that a run computed, and how it went. */
public final class RunResult {
  private final State kept;
  private final State state;
  private final ModeChoice choice;
  private final ResultAccumulator totals;
  private final TaskCounts tasks;
  private final Prelude prelude;
  private final List<Batch> laterBatches;

  /**
   * The cost of stages that came before those that made the state: those of a rollback, of a
   * backfill, or from before a restart on more shards.
   */
  public record Prelude(
      List<RunReport.StageReport> stages,
      TaskCounts tasks,
      long bytesRead,
      long bytesWritten,
      long changedRecords) {
    public static final Prelude NONE = new Prelude(List.of(), TaskCounts.NONE, 0, 0);

    public Prelude(
        List<RunReport.StageReport> stages, TaskCounts tasks, long bytesRead, long bytesWritten) {
      this(stages, tasks, bytesRead, bytesWritten, 0);
    }

    private Prelude then(Prelude later) {
      return new Prelude(
          Stream.concat(stages.stream(), later.stages.stream()).toList(),
          tasks.plus(later.tasks),
          bytesRead + later.bytesRead,
          bytesWritten + later.bytesWritten,
          changedRecords + later.changedRecords);
    }
  }

  /** {@code kept} is the part of {@code state} that the run inherited. */
  RunResult(
      State kept, State state, ModeChoice choice, ResultAccumulator totals, TaskCounts tasks) {
    this(kept, state, choice, totals, tasks, Prelude.NONE, List.of());
  }

  private RunResult(
      State kept,
      State state,
      ModeChoice choice,
      ResultAccumulator totals,
      TaskCounts tasks,
      Prelude prelude,
      List<Batch> laterBatches) {
    this.laterBatches = laterBatches;
    this.prelude = prelude;
    this.kept = kept;
    this.state = state;
    this.choice = choice;
    this.totals = totals;
    this.tasks = tasks;
  }

  public State state() {
    return state;
  }

  public boolean isFull() {
    return choice.isFull();
  }

  /** Returns what the operator with this channel has cost. */
  public long cpuNanosOf(int channel) {
    return totals.of(channel).cpuNanos;
  }

  /** Returns the accepted batches that it reflects beyond those that were pending at its start. */
  public List<Batch> laterBatches() {
    return laterBatches;
  }

  public RunResult withLaterBatches(List<Batch> later) {
    return new RunResult(kept, state, choice, totals, tasks, prelude, later);
  }

  /** Returns the segments that the run added, without those that compaction wrote. */
  public List<Segment> written() {
    return totals.written();
  }

  /**
   * Returns the same sets, after the compactions that can no longer wait for an idle period.
   *
   * @param before the state that the run started from, before any rollback or backfill
   */
  public RunResult withOverdueCompactions(
      Compactor compactor, State before, Destination destination, LongRounds others) {
    long written = totals.bytesWritten();
    State noted = DeadBytes.noted(before, state);
    State compacted = compactor.overdue(kept, noted, written(), written, destination, others);
    return new RunResult(State.EMPTY, compacted, choice, totals, tasks, prelude, laterBatches);
  }

  /** As {@link #withOverdueCompactions}, if none can be overdue. */
  public RunResult withDeadBytes(State before) {
    return sweptTo(DeadBytes.noted(before, state));
  }

  /** Returns this result with a state that has the same rows and records. */
  public RunResult storedAs(State other) {
    return new RunResult(kept, other, choice, totals, tasks, prelude, laterBatches);
  }

  /** Returns this result with a state that may lack inherited sets, which must not be compacted. */
  public RunResult sweptTo(State other) {
    return new RunResult(State.EMPTY, other, choice, totals, tasks, prelude, laterBatches);
  }

  /** Returns the same result, whose report also counts earlier stages. */
  public RunResult after(Prelude earlier) {
    return new RunResult(kept, state, choice, totals, tasks, earlier.then(prelude), laterBatches);
  }

  /** Returns this result combined with that of the backfill before it, whose reason comes first. */
  public RunResult after(RunResult backfill) {
    ResultAccumulator first = backfill.totals;
    ModeChoice both =
        new ModeChoice(choice.mode(), backfill.choice.reason() + "; then " + choice.reason());
    return new RunResult(kept, state, both, totals, tasks, prelude, laterBatches)
        .after(
            new Prelude(first.stages(), backfill.tasks, first.bytesRead(), first.bytesWritten()));
  }

  /** Returns the cost of earlier slices with that of this one, which counts as one stage. */
  public Prelude addedTo(Prelude slices) {
    List<RunReport.StageReport> own =
        Stream.concat(prelude.stages.stream(), totals.stages().stream()).toList();
    long wall = Math.round(1e9 * own.stream().mapToDouble(RunReport.StageReport::wallS).sum());
    long cpu = Math.round(1e9 * own.stream().mapToDouble(RunReport.StageReport::cpuS).sum());
    String name = "slice " + (slices.stages.size() + 1);
    return slices.then(
        new Prelude(
            List.of(RunReport.StageReport.of(name, wall, cpu, LongStream.of(wall), List.of())),
            tasks.plus(prelude.tasks),
            totals.bytesRead() + prelude.bytesRead,
            totals.bytesWritten(),
            totals.changes().changedRecords()));
  }

  /** Returns the result of a whole run in this mode, whose last slice this is. */
  public RunResult afterSlices(Prelude slices, Mode mode, String reason) {
    String why = "%s; in %d slices".formatted(reason, slices.stages.size() + 1);
    return new RunResult(
            kept, state, new ModeChoice(mode, why), totals, tasks, prelude, laterBatches)
        .after(slices);
  }

  /** Returns the same result, with more to say in its reason. */
  public RunResult remarking(String remark) {
    ModeChoice both = new ModeChoice(choice.mode(), choice.reason() + "; " + remark);
    return new RunResult(kept, state, both, totals, tasks, prelude, laterBatches);
  }

  /** Returns the same result, whose reason says why removed data outlasts it, if anything does. */
  public RunResult notErased(List<String> obstacles) {
    return obstacles.isEmpty()
        ? this
        : remarking("removed data was NOT erased: " + String.join("; ", obstacles));
  }

  public RunResult withState(State noted) {
    return new RunResult(kept, noted, choice, totals, tasks, prelude, laterBatches);
  }

  /** Returns whether the run lacked the heap or the time for a kept record that it sampled. */
  public boolean skippedSample() {
    return totals.skippedSample();
  }

  ResultAccumulator totals() {
    return totals;
  }

  /** Returns this result's statistics with the state of a later run, which continued it. */
  public RunResult endingAs(RunResult later) {
    return new RunResult(later.kept, later.state, choice, totals, tasks, prelude, laterBatches);
  }

  public List<Table> tables(Graph graph) {
    return graph.tables().stream()
        .map(
            table ->
                new Table(
                    table.name(),
                    table.shape(),
                    table.keyFields(),
                    state.digest(Table.setOf(table.name()))))
        .toList();
  }

  public RunReport report(
      Graph job, long version, long inputVersion, Duration wall, ProgressTracker tracker) {
    List<RunReport.StageReport> stages =
        Stream.concat(prelude.stages().stream(), totals.stages().stream()).toList();
    double cpuS = stages.stream().mapToDouble(RunReport.StageReport::cpuS).sum();
    return new RunReport(
        version,
        null,
        inputVersion,
        choice.mode(),
        choice.reason(),
        totals.changes().changedRecords() + prelude.changedRecords(),
        SetNames.recordsIn(state),
        SetNames.quarantinedIn(state, job),
        RunReport.seconds(wall.toNanos()),
        RunReport.seconds(Math.round(cpuS * 1e9)),
        tasks.plus(prelude.tasks()),
        totals.bytesRead() + prelude.bytesRead(),
        totals.bytesWritten() + prelude.bytesWritten(),
        totals.filesWritten(),
        state.sets().values().stream().mapToLong(List::size).sum(),
        stages,
        tracker.machines(),
        tracker.requests().sum().orElse(null));
  }
}
