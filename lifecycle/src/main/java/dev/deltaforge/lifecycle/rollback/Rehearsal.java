package dev.deltaforge.lifecycle.rollback;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.engine.NextVersion;
import dev.deltaforge.engine.input.PendingInput;
import dev.deltaforge.engine.job.CostlyVersions;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.report.ProgressTracker;
import dev.deltaforge.engine.run.ModeChoice;
import dev.deltaforge.engine.run.Run;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Operation;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.zset.Segment;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * A run that only warms the code of a runner's processes: it undoes the last run's changes, in a
 * draft that is never committed. It needs no pending batch, and maps only records that the job has
 * mapped before.
 */
public final class Rehearsal {
  private static final double LONGEST_RUN_S = 15;

  /** A larger run, such as a slice of a build, would take the leader's cores and memory. */
  private static final long MOST_WRITTEN_BYTES_A_WORKER = 8 << 20;

  /** Compaction of the kept input makes a small change costly to find. */
  private static final long MOST_REPLACED_BYTES_A_WORKER = 32 << 20;

  private static final long MOST_PENDING_BYTES_A_WORKER = 128 << 20;
  private static final int MOST_BATCHES = 2000;

  private static final ModeChoice CHOICE = new ModeChoice(Mode.INCREMENTAL, "a rehearsal");

  private Rehearsal() {}

  /** Returns false, having done nothing, unless the last run was small and is free to repeat. */
  public static boolean run(Store store, Runner runner, JobCode job) {
    Version head = store.head();
    int workers = Math.max(1, runner.preferredWorkers().size());
    if (!isSmallChangeBy(job, head, workers)
        || !store.version(head.number() - 1).job().equals(head.job())
        || replacedInputBytes(store, head) > MOST_REPLACED_BYTES_A_WORKER * workers) {
      return false;
    }
    Batch undo = Batch.of("", "", "", Instant.EPOCH, new Operation.Rollback(head.number() - 1));
    Run run = Run.on(store, runner, job, ProgressTracker.unwatched());
    try (var next = new NextVersion(store.draft(head), store.state(head.number()))) {
      RollbackPhase.around(
          next.start(run, List.of(undo), CHOICE),
          start ->
              run.compute(
                  start.state(), PendingInput.of(start.batches()), CHOICE, start.destination()));
    }
    return true;
  }

  /**
   * Warms the first stages, which undoing does not use. It compares the keys of the pending batches
   * with the kept ones, and maps nothing. Returns false, having done nothing, unless they are
   * small.
   */
  public static boolean compareKeys(Store store, Runner runner, JobCode job) {
    Version head = store.head();
    int workers = Math.max(1, runner.preferredWorkers().size());
    long last = Math.min(store.accepted(), head.inputVersion() + MOST_BATCHES);
    if (!isSmallChangeBy(job, head, workers) || last == head.inputVersion()) {
      return false;
    }
    List<Batch> batches = store.batches(head.inputVersion(), last);
    PendingInput pending = PendingInput.of(batches);
    if (pending.bytes() > MOST_PENDING_BYTES_A_WORKER * workers
        || Batch.byInput(batches).stream().anyMatch(it -> it.kind() != Batch.Kind.CHANGES)) {
      return false;
    }
    Run run = Run.on(store, runner, job, ProgressTracker.unwatched());
    try (var next = new NextVersion(store.draft(head), store.state(head.number()))) {
      var start = next.start(run, batches, CHOICE);
      run.compareKeys(start.state(), pending, CHOICE, start.destination());
    }
    return true;
  }

  private static boolean isSmallChangeBy(JobCode job, Version version, int workers) {
    JsonNode report = version.report();
    return CostlyVersions.mapsOf(job.graph()).isEmpty()
        && report.path("mode").asText().equals(Mode.INCREMENTAL.toString())
        && report.path("changed_records").asLong() > 0
        && report.path("wall_s").asDouble() < LONGEST_RUN_S
        && report.path("bytes_written").asLong() < MOST_WRITTEN_BYTES_A_WORKER * workers
        && version.job().equals(job.identity());
  }

  private static long replacedInputBytes(Store store, Version head) {
    State before = store.state(head.number() - 1);
    State after = store.state(head.number());
    return before.sets().keySet().stream()
        .filter(SetNames::isInput)
        .flatMap(
            set ->
                before.segments(set).stream()
                    .filter(Predicate.not(Set.copyOf(after.segments(set))::contains)))
        .mapToLong(Segment::bytes)
        .sum();
  }
}
