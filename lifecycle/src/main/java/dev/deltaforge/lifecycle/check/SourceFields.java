package dev.deltaforge.lifecycle.check;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.JobIdentity;
import dev.deltaforge.engine.run.RunResult;
import dev.deltaforge.engine.schema.InputSchema;
import dev.deltaforge.engine.schema.Schemas;
import dev.deltaforge.engine.state.Note;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.protocol.Hold.FailedCheck;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.metadata.Registry;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Operation;
import dev.deltaforge.store.model.SourcePoint;
import dev.deltaforge.store.model.SourcePosition;
import dev.deltaforge.store.model.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Holds a job's first version while it reads a field that a source has yet to fill in its older
 * records. The points that the versions record say so, whether or not any source is running.
 *
 * <p>A removed source holds it too, since that is how a source gets another option. Only then does
 * an approval count, and it lasts for later jobs with those fields.
 */
final class SourceFields {
  private static final Note<Waived> WAIVED = Note.lasting("unfilled", Codec.of(Waived.class));

  /**
   * Part of the store's format.
   *
   * @param schemas by removed source, the schema version whose fields its records may lack
   */
  record Waived(Map<String, Integer> schemas) {}

  private final Store store;
  private final Version base;

  /** By source whose records lack a field, its input's newest schema version. */
  private final Map<String, Integer> lacking = new TreeMap<>();

  private final Map<String, Integer> waived = new TreeMap<>();

  /** {@code batches} is how many the job's result reflects beyond the base's. */
  SourceFields(Store store, Version base, JobCode job, int batches) {
    this.store = store;
    this.base = base;
    if (!isNew(job, base) || !hasAnyTable()) {
      return;
    }
    WAIVED.readFrom(store.state(base.number())).ifPresent(it -> waived.putAll(it.schemas));
    List<Map.Entry<String, SourcePoint>> points = pointsFrom(batches);
    Schemas schemas = Schemas.in(store);
    for (var it : points) {
      SourcePoint point = it.getValue();
      if (!mayBeOfATable(it.getKey(), point)) {
        continue;
      }
      Optional<String> name =
          Optional.ofNullable(point.of())
              .map(SourcePoint.Subject::input)
              .or(() -> store.sources().of(it.getKey()).map(SourcePosition::input));
      if (name.filter(job::hasInput).isPresent()) {
        Input<?> input = job.input(name);
        InputSchema schema = schemas.of(input);
        int filled = point.filledSchema().orElse(schemas.inheritedBy(input.name()));
        if (!schema.hadAllFieldsOf(filled, input.shape())
            && !schema.hadAllFieldsOf(waived.getOrDefault(it.getKey(), filled), input.shape())) {
          lacking.put(it.getKey(), schema.number());
        }
      }
    }
  }

  static boolean isNew(JobCode job, Version base) {
    return !JobIdentity.areOfOneDeployment(base.job(), job.identity());
  }

  boolean areFilled() {
    return lacking.isEmpty();
  }

  /** Returns a finding for each source that holds the result. */
  List<FailedCheck> findings(Approvals approvals) {
    List<FailedCheck> findings = new ArrayList<>();
    lacking.forEach(
        (source, schema) -> {
          boolean isRemoved = specOf(source).isEmpty();
          // Any other finding is a new one after each approval, so that none covers it.
          String digest = isRemoved ? "schema " + schema : "try " + approvals.entries().size();
          String message =
              "The job reads fields that the records of the source '%s' have yet to get. %s"
                  .formatted(
                      source,
                      isRemoved
                          ? "That source is removed. Add it again and reload it, or approve, which leaves those fields empty."
                          : "Do what `source sync` asks for, and run. Until then, an approval lifts this only if that source is removed.");
          var finding = new FailedCheck("source " + source, 0, null, digest, message, List.of());
          if (!isRemoved || !approvals.cover(finding)) {
            findings.add(finding);
          }
        });
    return findings;
  }

  /** Returns the result to publish, if there were no findings. */
  RunResult waivedIn(RunResult result) {
    waived.putAll(lacking);
    return areFilled()
        ? result
        : result.withState(WAIVED.savedIn(result.state(), new Waived(waived)));
  }

  private boolean hasAnyTable() {
    return store.sources().all().entrySet().stream()
        .anyMatch(it -> mayBeOfATable(it.getKey(), it.getValue().point()));
  }

  /** An earlier release's position does not say what the topic has, and its options need not. */
  private boolean mayBeOfATable(String source, SourcePoint point) {
    return point.filledSchema().isPresent()
        || (SourcePoint.precedesFilledSchema(point.position())
            && specOf(source).filter(it -> "records".equals(it.options().get("format"))).isEmpty());
  }

  private Optional<ConnectorSpec> specOf(String source) {
    String key = Registry.keyOf(ConnectorSpec.Kind.SOURCE, source);
    return Optional.ofNullable(store.consumers().registry().connectors().get(key))
        .map(Registry.Entry::spec);
  }

  /** Returns the points of the result, and those to which the batches after it will lead. */
  private List<Map.Entry<String, SourcePoint>> pointsFrom(int batches) {
    List<Batch> pending = store.batches(base.inputVersion(), store.accepted());
    Map<String, SourcePosition> positions = store.sources().all();
    List<Map.Entry<String, SourcePoint>> points = new ArrayList<>();
    SourcePoint.after(base, pending.subList(0, batches), positions)
        .forEach(
            (source, point) ->
                points.add(
                    Map.entry(
                        source,
                        point.equals(SourcePoint.UNKNOWN) && positions.containsKey(source)
                            ? positions.get(source).point()
                            : point)));
    for (Batch batch : pending.subList(batches, pending.size())) {
      if (batch.operation() instanceof Operation.Rollback rollback) {
        points.addAll(rollback.sources().entrySet());
      } else if (batch.source() != null) {
        points.add(Map.entry(batch.source().name(), batch.source().to().point()));
      }
    }
    return points;
  }
}
