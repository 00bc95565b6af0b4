package dev.deltaforge.store.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.deltaforge.protocol.json.Json;
import java.io.Serializable;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * How much of a source the inputs reflect. Each version records one for each source.
 *
 * @param step how many batches had moved the source. It selects the source's marks of that time
 * @param position in the source's own terms; empty at the start
 * @param reloads whether the operator has asked to start over, and nothing has been taken since
 */
public record SourcePoint(
    long step,
    Map<String, String> position,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean reloads)
    implements Serializable {
  public static final SourcePoint START = new SourcePoint(0, Map.of(), false);

  /** A restore has left some of the source's batches out. */
  public static final SourcePoint UNKNOWN = new SourcePoint(-1, Map.of(), false);

  private static final String FIELD = "sources";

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

  /** Records the points in the report of the version that adds these batches to {@code base}. */
  public static void addTo(ObjectNode report, Version base, List<Batch> batches) {
    Map<String, SourcePoint> points = savedIn(base);
    for (Batch batch : batches) {
      if (batch.operation() instanceof Operation.Rollback rollback) {
        points = new TreeMap<>(rollback.sources());
      } else if (batch.source() != null) {
        SourcePosition to = batch.source().to();
        points.put(batch.source().name(), Objects.requireNonNullElse(to.paused(), to.point()));
      }
    }
    if (!points.isEmpty()) {
      // A saved report is parsed text, whose small numbers are not equal to longs.
      report.set(FIELD, Json.WIRE.read(Json.WIRE.write(points), JsonNode.class));
    }
  }
}
