package dev.deltaforge.engine.run;

import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.Usage;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Version;
import java.util.List;
import java.util.Optional;

/**
 * The engine's extension point: the {@link RunPhase}s around each run, and what they can report
 * without a run.
 *
 * <p>The defaults are those of an engine without phases. It refuses a run that needs one, and makes
 * a full run of a changed job.
 */
public interface Phases {
  Phases NONE = new Phases() {};

  /** Returns the phases that are entered once for a version. */
  default RunPhase aroundAttempts() {
    return (start, rest) -> {
      Usage.require(
          start.job().graph().checks().isEmpty(),
          "Nothing was published: the job has checks, and this engine has no phase for that.");
      return rest.apply(start);
    };
  }

  /**
   * Returns the input version at which the next run is to end, since an operator has approved it.
   */
  default Optional<Long> approvedInput(Store store, Version head, JobCode job) {
    return Optional.empty();
  }

  /**
   * Returns the phases inside those, which are entered again if damaged state makes the run start
   * anew as a full one.
   */
  default RunPhase inEachAttempt() {
    return RunPhase.NONE;
  }

  /** Returns how a changed job's run on this state will begin, and why. */
  default ModeChoice foresee(JobCode job, State state, ModeChoice requested) {
    return ModeChoice.full(requested.reason());
  }

  /**
   * Erases what the phases keep of records outside a version's state, and says what has to stay. An
   * erasing run calls it just before its commit.
   */
  default List<String> eraseRemnants(Store store, Version base) {
    return List.of();
  }

  /** Throws if code that the store needs to go on is damaged. */
  default void checkCodeIn(Store store) {}

  /** Reads the code that is kept for older versions, and returns what is damaged. */
  default List<DamagedFileException> damageInOlderCode(Store store) {
    return List.of();
  }
}
