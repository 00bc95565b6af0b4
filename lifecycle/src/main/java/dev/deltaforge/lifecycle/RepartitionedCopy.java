package dev.deltaforge.lifecycle;

import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.engine.NextVersion;
import dev.deltaforge.engine.input.Repartitioner;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.report.ProgressTracker;
import dev.deltaforge.engine.report.ShardRunner;
import dev.deltaforge.engine.run.ModeChoice;
import dev.deltaforge.engine.run.Run;
import dev.deltaforge.engine.run.RunResult;
import dev.deltaforge.engine.shuffle.Shards;
import dev.deltaforge.engine.state.Destination;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.lifecycle.deploy.Jobs;
import dev.deltaforge.lifecycle.deploy.UndeclaredInputs;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.store.Draft;
import dev.deltaforge.store.Repartitioning;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Table;
import dev.deltaforge.store.model.Version;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Gives a copy of a store other partitions. It moves all that cannot be computed again to its new
 * partitions, and makes a full run on that, which must give the tables that the copy had.
 */
public record RepartitionedCopy(int partitions, int threads, Optional<Duration> recordBudget)
    implements Repartitioning {
  @Override
  public void before(Store copy) {
    boolean needsKeptVersions =
        copy.batches(copy.head().inputVersion(), copy.accepted()).stream()
            .anyMatch(it -> it.kind() == Batch.Kind.ROLLBACK || it.oldestBasis() < Long.MAX_VALUE);
    if (needsKeptVersions) {
      try (Runner runner = runnerOn(copy)) {
        Lifecycle.engine(copy, runner).run(jobOf(copy), Mode.AUTO);
      }
    }
  }

  @Override
  public void after(Store copy, int oldPartitions) {
    if (copy.head().number() > 0) {
      try (Runner runner = runnerOn(copy)) {
        Run run = Run.on(copy, runner, jobOf(copy), ProgressTracker.unwatched());
        moveInput(run, oldPartitions);
        rebuild(run);
      }
    }
  }

  private Runner runnerOn(Store copy) {
    ThreadRunner runner = new ThreadRunner(copy.storage(), threads);
    return recordBudget.map(runner::withRecordBudget).orElse(runner);
  }

  /** Commits a version without the files of its tables, which no reader will see. */
  private void moveInput(Run run, int oldPartitions) {
    Version head = run.store().head();
    State state = run.store().state(head.number());
    long bytes = state.sets().keySet().stream().mapToLong(state::bytesOf).sum();
    try (Draft draft = run.store().draft(head)) {
      State moved =
          new Repartitioner(
                  oldPartitions,
                  new Shards(run.runner().shards(bytes, partitions), partitions),
                  new Destination(draft.inputFolder(), draft.stateFolder()),
                  run.runner().thresholds().compaction().segmentBytes())
              .apply(
                  state,
                  input -> keyOf(input, run),
                  new ShardRunner(run.runner(), run.job(), run.tracker()));
      draft.commit(
          new Version(
              draft.number(),
              head.inputVersion(),
              head.published(),
              List.of(),
              head.job(),
              head.tables(),
              head.report()),
          moved,
          List.of());
    }
  }

  /** The tables do not change, so the job's checks have nothing to judge. */
  private void rebuild(Run run) {
    long start = System.nanoTime();
    Store copy = run.store();
    Version head = copy.head();
    try (NextVersion next = new NextVersion(copy.draft(head), copy.state(head.number()))) {
      ModeChoice full = ModeChoice.full("the store was copied with " + partitions + " partitions");
      RunResult result =
          next.compute(
              next.start(run, List.of(), full),
              Lifecycle.engine(copy, run.runner()).inEachAttempt());
      for (Table table : result.tables(run.job().graph())) {
        if (!table.digest().equals(head.table(table.name()).digest())) {
          throw new DeltaForgeException(
              ErrorCode.NON_DETERMINISTIC,
              "A full run gives other rows of '%s' than the store has. `verify` shows which."
                  .formatted(table.name()));
        }
      }
      next.commit(run, List.of(), result, start);
    }
  }

  private static Shape keyOf(String input, Run run) {
    return run.job().graph().storedInputs().stream()
        .filter(it -> it.name().equals(input))
        .<Shape>map(it -> it.keyShape())
        .findAny()
        .or(() -> UndeclaredInputs.recordedKey(run.store(), input))
        .orElseThrow(
            () ->
                new DeltaForgeException(
                    ErrorCode.BAD_USAGE,
                    "The key of the dropped input '%s' is not on record. Deploy a job that declares it."
                        .formatted(input)));
  }

  private static JobCode jobOf(Store copy) {
    return Jobs.live(copy)
        .filter(job -> job.identity().equals(copy.head().job()))
        .orElseThrow(
            () ->
                new DeltaForgeException(
                    ErrorCode.BAD_USAGE,
                    """
                    The job that made the newest version cannot run here, as after an upgrade. \
                    Make a run on the store first."""));
  }
}
