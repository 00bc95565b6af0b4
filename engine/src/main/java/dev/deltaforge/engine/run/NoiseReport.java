package dev.deltaforge.engine.run;

import static dev.deltaforge.protocol.json.Json.WIRE;

import com.fasterxml.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.batch.FunctionChange;
import dev.deltaforge.engine.batch.KeyOrder;
import dev.deltaforge.engine.job.InputFunction;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.ZSetCursor;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a version's report says about noise.
 *
 * @param lines how many lines of its batches were not stored, since they differed only in noise
 * @param idleShare about what share of the changed records' bytes changed no row
 * @param inputs those that may keep an earlier record than the last that was sent
 */
@JsonNaming(SnakeCaseStrategy.class)
public record NoiseReport(long lines, double idleShare, Map<String, Kept> inputs) {
  /** Its name in a report. */
  public static final String FIELD = "noise";

  private static final int MOST_SAMPLED = 10_000;

  /** A larger input is sampled again only in one of so many versions. */
  private static final int VERSIONS_OF_A_SAMPLE = 16;

  /**
   * One such input.
   *
   * @param since the deployment that last changed its function, or 0
   * @param unfetched how many of its records have not been sent since. For over 10,000 records it
   *     is an estimate
   * @param platform the {@link InputFunction#PLATFORM} on which its function ran, or "" without one
   */
  public record Kept(long since, long unfetched, String platform) {}

  /** Returns whether an input's function ran on another platform than that of this process. */
  public boolean wasReadElsewhere(String input) {
    Kept kept = inputs.get(input);
    return kept != null
        && !kept.platform.isEmpty()
        && !kept.platform.equals(InputFunction.PLATFORM);
  }

  /** Throws if a job would read the kept records on another platform, without consent. */
  public void checkPlatformOf(JobCode job) {
    inputs.forEach(
        (input, kept) -> {
          if (wasReadElsewhere(input)
              && job.hasInput(input)
              && InputFunction.of(job, input).since() == kept.since) {
            throw new DeltaForgeException(
                ErrorCode.BAD_USAGE,
                """
                The function of the input '%1$s' ran on %2$s, and may give other results on %3$s. \
                The store has not kept fetches that it took for noise, so nothing was published. \
                Go back to %2$s, or deploy the job on %3$s with --reread %1$s. \
                Runs go on once that deployment is live."""
                    .formatted(input, kept.platform, InputFunction.PLATFORM));
          }
        });
  }

  /** Returns that of a version. */
  public static NoiseReport of(Version version) {
    return version.report().has(FIELD)
        ? WIRE.mapper().convertValue(version.report().get(FIELD), NoiseReport.class)
        : new NoiseReport(0, 0, Map.of());
  }

  /** Adds it to the report of the version that follows {@code base}, if it has anything to say. */
  public static void addTo(
      ObjectNode report, Run run, Version base, List<Batch> batches, RunResult result) {
    boolean isDue =
        base.number() % VERSIONS_OF_A_SAMPLE == 0
            || batches.stream().anyMatch(it -> it.kind() != Batch.Kind.CHANGES);
    Map<String, Kept> inputs = new TreeMap<>();
    for (Input<?> input : run.job().graph().inputs()) {
      InputFunction function = InputFunction.of(run.job(), input.name());
      if (function.mayHaveIgnoredNoise()) {
        Kept before = of(base).inputs.get(input.name());
        long records = result.state().digest(SetNames.records(input.name())).rows();
        boolean stands =
            before != null && before.since == function.since() && !isDue && records > MOST_SAMPLED;
        long unfetched =
            stands
                ? before.unfetched
                : count(run, result.state(), input, function.since(), records);
        String platform = function.exists() ? InputFunction.PLATFORM : "";
        inputs.put(input.name(), new Kept(function.since(), unfetched, platform));
      }
    }
    double idleShare = Math.round(100 * result.totals().mapped().idleShare()) / 100.0;
    if (!inputs.isEmpty() || idleShare > 0) {
      long lines = batches.stream().mapToLong(it -> Part.noiseIn(it.parts())).sum();
      report.set(FIELD, WIRE.tree(new NoiseReport(lines, idleShare, inputs)));
    }
  }

  /** Keys go to partitions by a hash, so the first partitions are a fair sample. */
  private static long count(Run run, State state, Input<?> input, long since, long records) {
    if (since == 0 || records == 0) {
      return 0;
    }
    FunctionChange change = new FunctionChange(since);
    KeyOrder order = new KeyOrder();
    RowReader in = new RowReader();
    long sampled = 0;
    long unfetched = 0;
    try (SegmentReader reader = new SegmentReader(run.store().storage())) {
      ZSetCursor kept = reader.set(state.segments(SetNames.fingerprints(input.name())));
      ZSetCursor stamps = reader.set(state.segments(SetNames.order(input.name())));
      for (int partition = 0;
          partition < run.store().partitions() && sampled < MOST_SAMPLED;
          partition++) {
        for (Cursor row = kept.selectPartition(partition);
            sampled < MOST_SAMPLED && row.next();
            sampled++) {
          input.keyShape().skip(in.reset(row.row(), Partitions.PREFIX));
          int keyEnd = in.position();
          order.start(row, stamps.select(row.row(), keyEnd).next() ? stamps : null, keyEnd);
          unfetched += change.precedes(order) ? 0 : 1;
        }
      }
    } catch (DamagedFileException e) {
      // A count must not hold up a version. The run that needs this file will report it.
      return records;
    }
    return Math.round((double) unfetched * records / Math.max(1, sampled));
  }
}
