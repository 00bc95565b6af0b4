package dev.deltaforge.store.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.deltaforge.protocol.json.Json;
import java.io.Serializable;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * How much of a source the inputs reflect. Each version records one for each source.
 *
 * @param step how often the source had moved. It selects the source's marks of that time
 * @param position in the source's own terms; empty at the start
 * @param reloads whether an earlier release began a reload here, and took nothing
 * @param of the kind of URL and the input that it is a position of; null at the start, and in
 *     format 6
 * @param pausedAfter the steps at which the source stood when the inputs were returned to this
 *     point. The step after each is the operator's answer
 */
public record SourcePoint(
    long step,
    Map<String, String> position,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean reloads,
    @JsonInclude(JsonInclude.Include.NON_NULL) Subject of,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Long> pausedAfter)
    implements Serializable {
  public static final SourcePoint START = new SourcePoint(0, Map.of(), false, null, List.of());

  /** A restore has left out some of the batches that the source's position rests on. */
  public static final SourcePoint UNKNOWN = new SourcePoint(-1, Map.of(), false, null, List.of());

  /**
   * A position's key for the schema version whose fields all of the source's records have got. A
   * job with further fields does not go live until a batch has moved it on.
   */
  public static final String FILLED_SCHEMA = "filled_schema";

  private static final String FIELD = "sources";

  /** What a position is a position of. {@code prefix} is how the source's URL begins. */
  public record Subject(String prefix, String input) implements Serializable {}

  public SourcePoint {
    pausedAfter = Objects.requireNonNullElse(pausedAfter, List.of());
  }

  /** Returns the points that a version records, by source. */
  public static Map<String, SourcePoint> savedIn(Version version) {
    Map<String, SourcePoint> points = new TreeMap<>();
    version
        .report()
        .path(FIELD)
        .properties()
        .forEach(it -> points.put(it.getKey(), Json.WIRE.read(it.getValue(), SourcePoint.class)));
    return points;
  }

  /**
   * Returns the points of the version that adds these batches to {@code base}.
   *
   * @param positions the sources', from no earlier than the batches
   */
  public static Map<String, SourcePoint> after(
      Version base, List<Batch> batches, Map<String, SourcePosition> positions) {
    Map<String, SourcePoint> points = savedIn(base);
    long before = base.inputVersion();
    for (Batch batch : batches) {
      for (var it : positions.entrySet()) {
        SourcePosition.Salvaged salvaged = it.getValue().salvaged();
        if (salvaged == null || before < salvaged.after()) {
          continue;
        } else if (batch.id().startsWith(SourceMove.idPrefixOf(it.getKey()))) {
          points.put(it.getKey(), salvaged.point());
        } else if (before == salvaged.after()) {
          points.put(it.getKey(), Objects.requireNonNullElse(salvaged.earlier(), salvaged.point()));
        }
      }
      before++;
      if (batch.operation() instanceof Operation.Rollback rollback) {
        Map<String, SourcePoint> undone = points;
        points = new TreeMap<>(rollback.sources());
        for (var it : undone.entrySet()) {
          points.put(it.getKey(), points.getOrDefault(it.getKey(), START).undoing(it.getValue()));
        }
      } else if (batch.source() != null) {
        for (String other : batch.source().replaces()) {
          points.computeIfPresent(other, (name, it) -> START.undoing(it));
        }
        points.put(batch.source().name(), batch.source().to().recorded());
      }
    }
    return points;
  }

  /** Records points in a version's report. */
  public static void addTo(ObjectNode report, Map<String, SourcePoint> points) {
    if (!points.isEmpty()) {
      // A saved report is parsed text, whose small numbers are not equal to longs.
      report.set(FIELD, Json.WIRE.read(Json.WIRE.write(points), JsonNode.class));
    }
  }

  /** See {@link #FILLED_SCHEMA}. */
  public Optional<Integer> filledSchema() {
    return Optional.ofNullable(position.get(FILLED_SCHEMA)).map(Integer::valueOf);
  }

  /** Returns whether this is a topic's position from before {@link #FILLED_SCHEMA} was recorded. */
  public static boolean precedesFilledSchema(Map<String, String> position) {
    return position.containsKey("topic_id")
        && !position.containsKey(FILLED_SCHEMA)
        // Since then, a topic of plain records has this in its place.
        && !position.containsKey("lacks_start");
  }

  SourcePoint undoing(SourcePoint later) {
    long last = later.pausedAfter.stream().reduce(later.step, Math::max);
    return equals(UNKNOWN) || last <= step || pausedAfter.contains(last)
        ? this
        : new SourcePoint(
            step,
            position,
            reloads,
            of,
            Stream.concat(pausedAfter.stream(), Stream.of(last)).toList());
  }
}
