package dev.deltaforge.engine.merge;

import static java.util.stream.Collectors.groupingBy;

import dev.deltaforge.engine.exchange.Lanes;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.state.Destination;
import dev.deltaforge.engine.state.StateEdit;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Stage;
import dev.deltaforge.engine.task.Workflow;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.sorted.Digest;
import dev.deltaforge.store.sorted.Segment;
import java.util.ArrayList;
import java.util.List;

/** Runs merges, and holds each to writing exactly the sum of what it read. */
public record Merger(Runner runner, JobCode job, int partitions) {
  /** Merging may cost this many times what the last run wrote: a little above its average need. */
  private static final long BUDGET_FACTOR = 6;

  private static final long LEAST_BUDGET = 1 << 20;

  /** Returns the same sets in fewer segments, after a run that wrote so many bytes. */
  public State merge(State state, long bytesJustWritten, Destination destination) {
    long budget = Math.max(LEAST_BUDGET, BUDGET_FACTOR * bytesJustWritten);
    return run(MergePolicy.choose(state, budget), state, destination);
  }

  /** Reads every row of the state, and fails unless each segment has the digest that it claims. */
  public void check(State state) {
    List<MergeTask.Job> jobs = new ArrayList<>();
    state
        .sets()
        .forEach(
            (set, segments) ->
                segments.forEach(segment -> jobs.add(new MergeTask.Job(set, List.of(segment)))));
    run(jobs, state, Destination.NOWHERE);
  }

  private State run(List<MergeTask.Job> jobs, State state, Destination destination) {
    if (jobs.isEmpty()) {
      return state;
    }
    long bytes = jobs.stream().mapToLong(MergeTask.Job::bytes).sum();
    Lanes lanes = new Lanes(runner.lanes(bytes, partitions), partitions);
    Lanes finest = new Lanes(runner.lanes(StateEdit.bytesOf(state), partitions), partitions);
    List<MergeTask> tasks = new ArrayList<>();
    jobs.stream()
        .collect(groupingBy(merge -> lanes.of(merge.middlePartition())))
        .forEach((lane, own) -> tasks.add(new MergeTask(lane, finest, destination, own)));
    try (Workflow workflow = runner.open(job, lanes.count())) {
      List<ArrayList<List<Segment>>> made = workflow.run(new Stage<>(0, "merge", List.of(), tasks));
      StateEdit edit = new StateEdit(state);
      for (int task = 0; task < tasks.size(); task++) {
        for (int i = 0; i < tasks.get(task).jobs().size(); i++) {
          replace(tasks.get(task).jobs().get(i), made.get(task).get(i), edit);
        }
      }
      return edit.finish();
    }
  }

  private static void replace(MergeTask.Job merge, List<Segment> made, StateEdit edit) {
    Digest read = StateEdit.digestOf(merge.segments());
    Digest written = StateEdit.digestOf(made);
    if (!read.equals(written)) {
      throw new DeltaForgeException(
          ErrorCode.AUDIT_FAILED,
          "The rows of %s in %s should add up to %s, but add up to %s. Nothing was published."
              .formatted(merge.set(), merge.segments().get(0).file(), read, written));
    }
    edit.remove(merge.set(), merge.segments());
    edit.add(merge.set(), made);
  }
}
