package dev.deltaforge.lifecycle.backfill;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.job.CostlyVersions;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.JobLoader;
import dev.deltaforge.engine.job.WorkerCheck;
import dev.deltaforge.engine.run.ModeChoice;
import dev.deltaforge.engine.run.RunPhase.Start;
import dev.deltaforge.engine.run.RunReads;
import dev.deltaforge.engine.run.RunResult;
import dev.deltaforge.engine.state.Note;
import dev.deltaforge.engine.watch.SharedCode;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.lifecycle.backfill.Readings.Reading;
import dev.deltaforge.lifecycle.codehash.ExternalRead;
import dev.deltaforge.store.model.State;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Sees to it that all rows of a version are made with the same static fields, settings and files.
 *
 * <p>For example, {@code define} fills a static block list from a file, somebody edits the file,
 * and the server is restarted. The state records a hash of the list, which the next run compares
 * before it starts. It then backfills, as if the job had changed. Each worker compares too, and
 * stops the run if it has another list than the driver.
 *
 * <p>Unless a value differs, this only hashes the recorded ones: the job's objects once for each
 * loaded job, and files and settings in each run.
 */
public final class DriftDetector {
  private static final Note<List<Reading>> NOTE =
      new Note<>("readings 3", Codec.of(Reading.class).list());

  private static final Note<List<Long>> SHARED =
      new Note<>("shared code", Codec.of(Long.class).list());

  /** How often the job is loaded again to get one that agrees with its own inspection. */
  private static final int RELOADS = 2;

  /** A loaded job that may run, and the values that it has. */
  private record Settled(JobCode job, List<Reading> readings) {}

  private DriftDetector() {}

  /** Returns whether any job could get a warning on this state. */
  public static boolean mayWarn(State state) {
    return NOTE.readFrom(state).filter(readings -> !readings.isEmpty()).isPresent();
  }

  /** Returns a warning for each value that differs, given the job that made the state. */
  public static List<String> warnings(JobCode job, State state) {
    Optional<List<Reading>> saved = NOTE.readFrom(state);
    return saved.isEmpty()
        ? List.of()
        : describe(
            Readings.lackedBy(settle(job, saved).job, saved.get()),
            "The next run that publishes will rebuild the steps that read it. To do that beside the runs, deploy the job again.");
  }

  /** As {@link #warnings}, for a verification, which runs the job as it is. */
  public static List<String> warningsOfVerify(JobCode job, State state) {
    return describe(
        Readings.lackedBy(job, NOTE.readFrom(state).orElse(List.of())),
        "That may explain any table that differs.");
  }

  /** Runs a job that has the values with which the state was built, or else has that rebuilt. */
  public static RunResult around(Start start, Function<Start, RunResult> rest) {
    JobCode job = start.job();
    if (!(job.graph().loader() instanceof JobLoader)) {
      return rest.apply(start);
    }
    // Otherwise the state is another job's, whose fields this job must not initialize.
    boolean isOwnState = start.base().job().equals(job.identity());
    Optional<List<Reading>> saved = NOTE.readFrom(start.state()).filter(it -> isOwnState);
    Settled settled = settle(job, saved);
    ModeChoice choice = start.choice();
    if (isOwnState && !choice.isFull()) {
      Optional<String> change =
          saved.isEmpty()
              ? Optional.of("the store has no record of what the steps read")
              : Readings.lackedBy(settled.job, saved.get()).stream()
                  .findFirst()
                  .map(it -> it + " changed");
      choice = change.map(why -> new ModeChoice(start.choice().mode(), why, true)).orElse(choice);
    }
    List<Reading> binding = settled.readings.stream().filter(Reading::binding).toList();
    Optional<SharedCode> shared = sharedCode(settled.job, start.state(), isOwnState, choice);
    JobCode running =
        settled
            .job
            .borrowing(job.graph().borrowed())
            .requiring(
                Same.as(
                    binding, hasClosedValue(settled.readings), shared.orElse(SharedCode.UNKNOWN)));
    State state = choice.jobChanged() ? forBackfill(start.state(), running) : start.state();
    RunResult outcome = rest.apply(start.with(start.run().with(running)).with(state).with(choice));
    List<Reading> changed = Readings.lackedBy(running, binding);
    if (!changed.isEmpty()) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          "During the run, %s changed. Nothing was published, and the batches stay pending. Run again."
              .formatted(changed.get(0)));
    }
    State next = NOTE.savedIn(outcome.state(), settled.readings);
    return outcome.withState(shared.map(it -> SHARED.savedIn(next, it.facts())).orElse(next));
  }

  /** It is saved, so that a run which rebuilds nothing need not inspect the job. */
  private static Optional<SharedCode> sharedCode(
      JobCode job, State state, boolean isOwnState, ModeChoice choice) {
    return CostlyVersions.mapsOf(job.graph()).isEmpty()
        ? Optional.empty()
        : SHARED
            .readFrom(state)
            .filter(it -> isOwnState && !choice.isFull() && !choice.jobChanged())
            .map(SharedCode::new)
            .or(() -> Optional.of(Signatures.sharedCodeOf(job)));
  }

  /** Nothing is known of a job that cannot be inspected. */
  private static boolean hasClosedValue(List<Reading> readings) {
    return readings.isEmpty()
        || readings.stream().anyMatch(it -> it.read().equals(ExternalRead.CLOSED));
  }

  /** A backfill knows which steps name a file or a setting, and so spares the others. */
  private static State forBackfill(State state, JobCode job) {
    return RunReads.forBackfill(
        state,
        job,
        NOTE.readFrom(state).orElse(List.of()).stream()
            .map(Reading::read)
            .filter(it -> !it.isInJob())
            .map(ExternalRead::name)
            .collect(Collectors.toSet()));
  }

  /** Returns whether a loaded job has these values, and nothing that it has read has changed. */
  private static boolean has(JobCode job, List<Reading> readings) {
    return Readings.lackedBy(job, readings).isEmpty()
        && !(job.graph().loader() instanceof JobLoader loader
            && loader.settings().reads().stale().isPresent());
  }

  /**
   * Prefers a job that has the saved values. Otherwise it takes one that has those which a worker
   * would get now. The loaded job does not if a file was edited since, or if it has filled a cache.
   */
  private static Settled settle(JobCode job, Optional<List<Reading>> saved) {
    JobCode candidate = Readings.standInFor(job);
    for (JobCode loaded : List.of(job, candidate)) {
      if (saved.isPresent() && has(loaded, saved.get())) {
        return new Settled(loaded, saved.get());
      }
    }
    for (int reloads = 0; ; reloads++) {
      List<Reading> found = Signatures.of(candidate).readings();
      if (has(candidate, found)) {
        return new Settled(
            candidate, found.isEmpty() ? asIn(candidate, saved.orElse(found)) : found);
      }
      Optional<JobCode> copy = reloads < RELOADS ? Readings.newStandInFor(job) : Optional.empty();
      if (copy.isEmpty()) {
        return new Settled(candidate, asIn(candidate, found));
      }
      candidate = copy.get();
    }
  }

  private static List<Reading> asIn(JobCode job, List<Reading> readings) {
    List<Reading> lacked = Readings.lackedBy(job, readings);
    return readings.stream()
        .map(
            it ->
                lacked.contains(it)
                    ? new Reading(
                        it.read(), Readings.firstSeen(job, it.read()), it.step(), it.binding())
                    : it)
        .toList();
  }

  private static List<String> describe(List<Reading> changed, String consequence) {
    return changed.stream()
        .map(
            it ->
                "The %s has another value than when step '%s' was built. %s"
                    .formatted(it.read(), it.step(), consequence))
        .toList();
  }

  /** Requires the driver's values of a worker. They travel encoded, as they are saved. */
  private static final class Same implements WorkerCheck {
    private static final long serialVersionUID = 1;

    private final byte[] encoded;
    private final boolean hasClosedValue;
    private final SharedCode shared;

    /** A task may ask for its job many times. */
    private transient volatile JobCode passed;

    private Same(byte[] encoded, boolean hasClosedValue, SharedCode shared) {
      this.shared = shared;
      this.hasClosedValue = hasClosedValue;
      this.encoded = encoded;
    }

    static Same as(List<Reading> readings, boolean hasClosedValue, SharedCode shared) {
      RowWriter out = new RowWriter();
      NOTE.codec().write(out, readings);
      return new Same(out.toArray(), hasClosedValue, shared);
    }

    @Override
    public boolean needsReadsOfDefine() {
      return hasClosedValue;
    }

    @Override
    public SharedCode sharedCode() {
      return shared;
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public Optional<String> differenceIn(JobCode job) {
      if (job != passed) {
        List<Reading> expected = NOTE.codec().read(new RowReader().reset(encoded, 0));
        List<Reading> lacked = Readings.lackedBy(job, expected);
        if (!lacked.isEmpty()) {
          return Optional.of(lacked.get(0).toString());
        }
        passed = job;
      }
      return Optional.empty();
    }
  }
}
