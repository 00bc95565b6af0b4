package dev.deltaforge.engine.schema;

import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.UnfitJobException;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * What deploying a job does to the schemas of a store's inputs. From then on, batches keep the
 * fields of both the new job and those before it, until {@link BatchSchema} finds that the new one
 * has published a version. The versions of earlier deployments that no batch was written in are
 * {@linkplain SchemaRetirement retired} first, and so do not constrain the new job.
 */
public record SchemaChange(Graph job, Past past, SchemaRetirement retirement) {
  /** What the earlier deployments declared. Only what is asked for is worked out. */
  public interface Past {
    /** Returns the {@link InputFormat} in which the input was last deployed, if it ever was. */
    Optional<String> formatOf(String input);

    /** Returns the input's delete marker, if that is known. */
    Optional<String> deleteMarkerOf(String input);

    /** Returns the field that orders the input's records, if they are ordered. */
    Optional<String> orderOf(Input<?> input);

    /** Returns whether the job that was last deployed has made the newest version. */
    boolean lastIsLive();

    /** Returns whether the job that is live goes on publishing while the new one is built. */
    boolean goesOnPublishing();

    /** Returns the job that is live, unless this process cannot load it. */
    Optional<Graph> live();
  }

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
      Optional<String> format = past.formatOf(input.name());
      if (schema != null) {
        after = after.with(input.name(), evolve(withoutUnwritten(schema, input), input));
      } else if (format.isEmpty()) {
        after = after.with(input.name(), InputSchema.ofNew(input));
      } else if (!format.get().equals(InputFormat.of(input))) {
        after = after.with(input.name(), evolve(FormatParser.parse(format.get()), input));
      } else {
        checkDeleteMarker(input);
        checkOrder(input);
      }
    }
    return after;
  }

  /** A job that declares the same as the last one leaves the uploads under way alone. */
  private InputSchema withoutUnwritten(InputSchema schema, Input<?> input) {
    boolean isSame =
        InputFormat.of(schema.deployed(), schema.keyFields()).equals(InputFormat.of(input))
            && changedDeleteMarker(input).isEmpty()
            && past.orderOf(input).equals(input.orderField());
    if (isSame || schema.number() <= schema.usage().written()) {
      return schema;
    } else if (!past.goesOnPublishing()) {
      return retirement.retire(input.name(), schema, InputSchema::retiringAllUnwritten);
    }
    return past.live()
        .map(live -> retirement.retire(input.name(), schema, retiringBeside(live, input)))
        .orElse(schema);
  }

  private static UnaryOperator<InputSchema> retiringBeside(Graph live, Input<?> input) {
    Optional<Input<?>> read =
        live.inputs().stream().filter(it -> it.name().equals(input.name())).findAny();
    return schema ->
        read.isPresent()
            ? schema
                .retiringUnwritten(read.get().shape())
                .retiringCutoverFor(input, read.get().shape())
            : schema.retiringAllUnwritten();
  }

  private InputSchema evolve(InputSchema schema, Input<?> input) {
    if (schema.number() < 0) {
      return schema.restartedAs(input);
    }
    checkDeleteMarker(input);
    checkOrder(input);
    Optional<String> problem = schema.problemWithDeploying(input);
    if (problem.isPresent()) {
      throw refusal(input, problem.get());
    }
    // No batch may have come since the cutover. If so, the job before it can still be brought back.
    boolean hasCutOver =
        past.lastIsLive()
            && InputFormat.of(schema.deployed(), schema.keyFields())
                .equals(past.formatOf(input.name()).orElse(null))
            && schema.afterCutover().problemWithDeploying(input).isEmpty();
    if (hasCutOver) {
      return schema.afterCutover().alsoFor(input.shape());
    }
    return (past.lastIsLive() ? schema.notingDeployed() : schema).alsoFor(input.shape());
  }

  /** Lines with the old marker, which producers go on sending, would be accepted as upserts. */
  private void checkDeleteMarker(Input<?> input) {
    Optional<String> old = changedDeleteMarker(input);
    if (old.isPresent()) {
      throw refusal(
          input,
          "the delete marker is '%s', but the store's batches mark deletes with '%s'. Keep that marker"
              .formatted(input.deleteMarker(), old.get()));
    }
  }

  /**
   * Kept records and remembered deletes have no value of another order, so older lines would win.
   */
  private void checkOrder(Input<?> input) {
    Optional<String> old = past.orderOf(input);
    if (!old.equals(input.orderField())) {
      throw refusal(
          input,
          "the lines are %s, but the store's are %s. An input's order is as fixed as its key"
              .formatted(describe(input.orderField()), describe(old)));
    }
  }

  private static String describe(Optional<String> order) {
    return order.map("ordered by '%s'"::formatted).orElse("not ordered");
  }

  private Optional<String> changedDeleteMarker(Input<?> input) {
    return past.deleteMarkerOf(input.name()).filter(old -> !old.equals(input.deleteMarker()));
  }

  private static DeltaForgeException refusal(Input<?> input, String problem) {
    return new UnfitJobException(
        """
        Cannot deploy this job: in its input '%1$s', %2$s. The store still has its old job.
        To make the change anyway, migrate: write the records out with 'export --input %1$s', \
        convert them, deploy the job with a new name for the input, and submit them to that."""
            .formatted(input.name(), problem));
  }
}
