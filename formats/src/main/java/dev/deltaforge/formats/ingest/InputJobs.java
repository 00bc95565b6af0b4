package dev.deltaforge.formats.ingest;

import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.job.InputFunction;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.JobName;
import dev.deltaforge.engine.schema.BatchSchema;
import dev.deltaforge.engine.schema.InputSchema;
import dev.deltaforge.formats.convert.CsvDeclarations;
import dev.deltaforge.formats.json.InputChecks;
import dev.deltaforge.formats.json.UnknownCheck;
import dev.deltaforge.formats.parse.Parser.LiveJob;
import dev.deltaforge.formats.parse.Parser.OtherJob;
import dev.deltaforge.store.Store;
import java.util.Optional;

/**
 * The jobs that have a say in an input's new lines.
 *
 * <p>Invariant: until a cutover, the live job gets from each line what it would get with no
 * deployment. A job that waits only adds its fields to those that are kept, and may refuse a batch.
 *
 * @param reader the job whose order, letter case and rule for surrogates apply: the live one, if it
 *     has the input
 * @param other the second job, if two have the input
 * @param newest the last deployed of the two
 */
public record InputJobs(String name, JobCode reader, Optional<JobCode> other, JobCode newest) {
  /** Returns the input as its {@link #reader} declares it. */
  public Input<?> input() {
    return inputOf(reader);
  }

  /** Returns what finds the fields that a batch keeps, which are those of both jobs. */
  public BatchSchema schemaIn(Store store) {
    return new BatchSchema(store, newest.identity(), inputOf(newest));
  }

  Optional<OtherJob> otherForParser() {
    return other.map(
        job ->
            new OtherJob(
                InputChecks.existFor(inputOf(job)) ? JobName.of(job) : null,
                CsvDeclarations.of(inputOf(job))));
  }

  void requireKnownChecks() {
    UnknownCheck.refuseIn(input());
    other.map(this::inputOf).ifPresent(UnknownCheck::refuseIn);
  }

  private Input<?> inputOf(JobCode job) {
    return job.input(Optional.of(name));
  }

  /** Returns the function of all these jobs. It does not exist while a deployment changes it. */
  InputFunction function() {
    InputFunction live = InputFunction.of(reader, name);
    return other.stream().allMatch(job -> InputFunction.of(job, name).equals(live))
        ? live
        : new InputFunction(0, live.since());
  }

  LiveJob liveIn(InputSchema schema) {
    return new LiveJob(
        schema.versionOf(input().shape()),
        function().since(),
        InputFunction.of(newest, name).since());
  }
}
