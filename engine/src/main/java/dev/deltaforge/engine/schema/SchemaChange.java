package dev.deltaforge.engine.schema;

import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import java.util.Map;
import java.util.Optional;

/**
 * What deploying a job does to the schemas of a store's inputs. From then on, batches keep the
 * fields of both the new job and those before it, until {@link BatchSchema} finds that the new one
 * has published a version. If it never does, they keep both until a later job has.
 *
 * @param formats the {@link InputFormat} in which each input was last deployed
 * @param lastIsLive whether the job that was last deployed has made the newest version
 */
public record SchemaChange(Graph job, Map<String, String> formats, boolean lastIsLive) {
  /**
   * Returns the schemas to save with the job, or throws if it could not read the store's records.
   */
  public Optional<byte[]> applyTo(Optional<byte[]> saved) {
    Schemas before = Schemas.parse(saved);
    Schemas after = applyTo(before);
    return after.equals(before) ? saved : Optional.of(after.save());
  }

  private Schemas applyTo(Schemas before) {
    Schemas after = before;
    for (Input<?> input : job.inputs()) {
      InputSchema schema = before.changed().get(input.name());
      String format = formats.get(input.name());
      if (schema == null && (format == null || format.equals(InputFormat.of(input)))) {
        continue;
      }
      after =
          after.with(
              input.name(), evolve(schema == null ? FormatParser.parse(format) : schema, input));
    }
    return after;
  }

  private InputSchema evolve(InputSchema schema, Input<?> input) {
    Optional<String> problem = schema.problemWith(input);
    if (problem.isPresent()) {
      throw refusal(input, problem.get());
    }
    // No batch may have come since the switch. If so, the job before it can still be brought back.
    boolean switched =
        lastIsLive
            && InputFormat.of(schema.deployed(), schema.keyFields())
                .equals(formats.get(input.name()))
            && schema.afterSwitch().problemWith(input).isEmpty();
    return (switched ? schema.afterSwitch() : schema).alsoFor(input.shape());
  }

  private static DeltaForgeException refusal(Input<?> input, String problem) {
    return new DeltaForgeException(
        ErrorCode.BAD_USAGE,
        """
        Cannot deploy this job: in its input '%1$s', %2$s. The store still has its old job.
        To make the change anyway, migrate: write the records out with 'export --input %1$s', \
        convert them, deploy the job with a new name for the input, and submit them to that."""
            .formatted(input.name(), problem));
  }
}
