package dev.deltaforge.engine.run;

import dev.deltaforge.engine.job.CostlyVersions;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.state.Destination;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Version;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Work around a run, as an interceptor.
 *
 * <p>For example, a rollback turns the pending "roll back to version 7" into deletes and upserts,
 * has the rest of the chain run on those, and then checks that the input is that of version 7. A
 * phase may also catch a failure and call the rest again. It publishes nothing.
 */
@FunctionalInterface
public interface RunPhase {
  /** The phase that does nothing. */
  RunPhase NONE = (start, rest) -> rest.apply(start);

  /** Returns the result for {@code start}. {@code rest} is the later phases, and then the run. */
  RunResult around(Start start, Function<Start, RunResult> rest);

  /** Returns this phase with another inside it. */
  default RunPhase then(RunPhase inner) {
    return (start, rest) -> around(start, next -> inner.around(next, rest));
  }

  /** Returns this phase with another inside it, which is entered only if it has work. */
  default RunPhase then(Predicate<Start> hasWork, RunPhase inner) {
    return then(
        (start, rest) -> hasWork.test(start) ? inner.around(start, rest) : rest.apply(start));
  }

  /**
   * What a run starts from.
   *
   * @param base the version that {@code state} stems from
   * @param state the saved state, which compaction or an earlier phase may have changed
   * @param batches those that are to be applied to it
   * @param keepsAnswers whether a phase looks after the answers of costly maps
   */
  record Start(
      Run run,
      Version base,
      State state,
      List<Batch> batches,
      ModeChoice choice,
      Destination destination,
      boolean keepsAnswers) {
    public Store store() {
      return run.store();
    }

    public JobCode job() {
      return run.job();
    }

    public Start with(Run run) {
      return new Start(run, base, state, batches, choice, destination, keepsAnswers);
    }

    public Start with(State state) {
      return new Start(run, base, state, batches, choice, destination, keepsAnswers);
    }

    public Start with(List<Batch> batches) {
      return new Start(run, base, state, batches, choice, destination, keepsAnswers);
    }

    public Start with(ModeChoice choice) {
      return new Start(run, base, state, batches, choice, destination, keepsAnswers);
    }

    public Start keepingAnswers() {
      return new Start(run, base, state, batches, choice, destination, true);
    }

    public boolean hasCostlyMaps() {
      return hasCostlyMaps(job());
    }

    public static boolean hasCostlyMaps(JobCode job) {
      return !CostlyVersions.mapsOf(job.graph()).isEmpty();
    }

    public boolean has(Batch.Kind kind) {
      return batches.stream().anyMatch(batch -> batch.kind() == kind);
    }
  }
}
