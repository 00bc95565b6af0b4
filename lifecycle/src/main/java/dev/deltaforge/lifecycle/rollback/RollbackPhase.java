package dev.deltaforge.lifecycle.rollback;

import dev.deltaforge.api.graph.InputLayout;
import dev.deltaforge.engine.input.InputDifference;
import dev.deltaforge.engine.input.OrderSweep;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.report.ProgressTracker;
import dev.deltaforge.engine.report.ShardRunner;
import dev.deltaforge.engine.run.Run;
import dev.deltaforge.engine.run.RunPhase.Start;
import dev.deltaforge.engine.run.RunResult;
import dev.deltaforge.engine.shuffle.Shards;
import dev.deltaforge.engine.state.Destination;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.engine.state.StateEdit;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.PendingRollback;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Digest;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Rewrites pending batches that include a rollback as batches that do not, in one parallel stage.
 *
 * <p>For example, the head has the records a and b', and version 7 had b and c. Then "roll back to
 * 7, upsert d" becomes "delete a, upsert b, upsert c, upsert d". Segments that both versions name
 * cancel and are not read.
 *
 * <p>A version may name no file that the one before it has dropped, so the old segments and bodies
 * are copied, and never referred to.
 */
public record RollbackPhase(Store store, Runner runner, JobCode job, ProgressTracker tracker) {
  /** About how much larger records are than their compressed segments. */
  private static final int EXPANSION = 4;

  private record Restored(List<RestoreTask.Written> written, Optional<RunResult.Prelude> cost) {}

  /**
   * Writes the difference to the draft's folders and runs on it. Refuses a result that did not
   * bring back exactly what the earlier version kept.
   *
   * @param start must have a rollback among its batches
   */
  public static RunResult around(Start start, Function<Start, RunResult> rest) {
    Run run = start.run();
    return new RollbackPhase(run.store(), run.runner(), run.job(), run.tracker())
        .rollBack(start, rest);
  }

  private RunResult rollBack(Start start, Function<Start, RunResult> rest) {
    State state = start.state();
    Destination destination = start.destination();
    PendingRollback rollback = PendingRollback.of(start.batches());
    long version = rollback.toVersion().getAsLong();
    // The head as it was published shares more segments with its past than a compacted one does.
    State published = store.state(start.base().number());
    State from = keepsTheSame(published, state) ? published : state;
    State to = store.state(version);
    List<InputDifference> differences = differences(from, state, to);
    Restored restored;
    try {
      restored = write(differences, version, destination);
    } catch (DamagedFileException e) {
      throw new DamagedFileException(
          e, "A pending rollback needs it. Restore the file, or roll back to another version.");
    }
    StateEdit edit = new StateEdit(OrderSweep.rolledBack(state, to));
    List<Batch> batches = new ArrayList<>();
    Map<String, Digest> expected = new HashMap<>();
    for (InputDifference difference : differences) {
      String set = difference.set();
      RestoreTask.Written all = RestoreTask.Written.sum(set, restored.written());
      check(set, to.contentDigest(set), from.contentDigest(set).plus(all.read()));
      all.copy().applyTo(edit);
      if (difference.input() != null) {
        String content = to.contentDigest(set).hex();
        batches.add(new Batch("", difference.input(), content, false, Instant.EPOCH, all.parts()));
      }
      if (SetNames.isInput(set)
          && Batch.byInput(rollback.later()).stream()
              .noneMatch(batch -> isOf(batch.input(), set))) {
        expected.put(set, to.contentDigest(set));
      }
    }
    dropFingerprintsOfUndeclaredInputs(state, edit);
    batches.addAll(rollback.later());
    RunResult outcome = rest.apply(start.with(edit.finish()).with(batches));
    expected.forEach((set, digest) -> check(set, digest, outcome.state().contentDigest(set)));
    return restored.cost().map(outcome::after).orElse(outcome);
  }

  /**
   * No step of this run updates the fingerprints that an earlier one left when it borrowed an
   * input. If they stayed, the guard against a mistaken snapshot would count keys that are gone.
   */
  private void dropFingerprintsOfUndeclaredInputs(State state, StateEdit edit) {
    Set<String> unused = new HashSet<>(state.sets().keySet());
    unused.removeIf(set -> !SetNames.isFingerprints(set));
    job.graph().storedInputs().forEach(input -> unused.remove(SetNames.fingerprints(input.name())));
    unused.forEach(set -> edit.remove(set, state.segments(set)));
  }

  /**
   * The two states' inputs differ only if a new job was built on batches that the head does not
   * reflect.
   */
  private static boolean keepsTheSame(State one, State other) {
    return Stream.concat(one.sets().keySet().stream(), other.sets().keySet().stream())
        .filter(RollbackPhase::isRestored)
        .allMatch(set -> one.contentDigest(set).equals(other.contentDigest(set)));
  }

  /** The order is restored as it is. The rollback's own lines have no stamps, and so all win. */
  private static boolean isRestored(String set) {
    return SetNames.isInput(set) || SetNames.isOrder(set);
  }

  /** Returns whether the set holds the input's records, or others that are kept beside them. */
  private static boolean isOf(String input, String set) {
    return (set + "/").startsWith(SetNames.records(input) + "/");
  }

  /**
   * The difference of an undeclared set is added to {@code compacted} as it is, so it must retract
   * the pointers of that state, which may not be those that were published.
   */
  private List<InputDifference> differences(State from, State compacted, State to) {
    Map<String, InputLayout> declared = new HashMap<>();
    job.graph()
        .storedInputs()
        .forEach(input -> declared.put(SetNames.records(input.name()), input));
    return Stream.concat(from.sets().keySet().stream(), to.sets().keySet().stream())
        .filter(RollbackPhase::isRestored)
        .distinct()
        .sorted()
        .map(
            set ->
                InputDifference.of(
                    set,
                    declared.get(set),
                    declared.containsKey(set) || SetNames.isOrder(set) ? from : compacted,
                    to,
                    store.partitions()))
        .toList();
  }

  private Restored write(List<InputDifference> differences, long version, Destination destination) {
    long bytes = differences.stream().mapToLong(it -> it.bytes() + it.bodyBytes()).sum();
    if (bytes == 0) {
      return new Restored(List.of(), Optional.empty());
    }
    Runner place = runner.placeFor(bytes * EXPANSION);
    Shards shards =
        new Shards(place.shards(bytes * EXPANSION, store.partitions()), store.partitions());
    long segmentBytes = runner.thresholds().compaction().segmentBytes();
    List<RestoreTask> tasks =
        IntStream.range(0, shards.count())
            .mapToObj(
                shard -> RestoreTask.of(shard, shards, differences, destination, segmentBytes))
            .filter(task -> !task.differences().isEmpty())
            .toList();
    String name = "restore version " + version;
    var done = new ShardRunner(place, job, tracker).run(name, shards.count(), tasks);
    List<RestoreTask.Result> results = done.results();
    RunReport.StageReport stage =
        RunReport.StageReport.of(
            name,
            done.wallNanos(),
            results.stream().mapToLong(RestoreTask.Result::cpuNanos).sum(),
            results.stream().mapToLong(RestoreTask.Result::wallNanos),
            List.of());
    long read = results.stream().mapToLong(RestoreTask.Result::bytesRead).sum();
    List<RestoreTask.Written> written =
        results.stream().flatMap(it -> it.written().stream()).toList();
    long wrote = written.stream().mapToLong(RestoreTask.Written::bytes).sum();
    return new Restored(
        written, Optional.of(new RunResult.Prelude(List.of(stage), done.tasks(), read, wrote)));
  }

  private static void check(String set, Digest expected, Digest found) {
    if (!found.equals(expected)) {
      throw new DeltaForgeException(
          ErrorCode.AUDIT_FAILED,
          """
          The audit refused the run: the rollback should make %s %s, but makes it %s. Nothing was \
          published, and the batches stay pending."""
              .formatted(set, expected, found));
    }
  }
}
