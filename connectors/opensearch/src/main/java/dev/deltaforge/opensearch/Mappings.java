package dev.deltaforge.opensearch;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.connect.sink.SinkTable;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.Usage;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;

/** Gives the fields of a new index their types. */
final class Mappings {
  /** The only field of the document that a deleted key leaves. */
  static final String TOMBSTONE = "deltaforge_deleted";

  /** Lucene refuses a term of over 32,766 bytes. */
  private static final Object EXACT = Map.of("type", "keyword", "ignore_above", 8191);

  private static final Object TEXT =
      Map.of(
          "type",
          "text",
          "fields",
          Map.of("keyword", Map.of("type", "keyword", "ignore_above", 256)));

  private Mappings() {}

  /** Maps the fields that no index template of the user's has mapped. */
  static void complete(SearchCluster cluster, String index, SinkTable table) throws IOException {
    Map<String, Object> properties = propertiesOf(table.shape(), table.keyFields());
    Usage.require(
        properties.put(TOMBSTONE, Map.of("type", "boolean")) == null,
        "Table '%s' has a field '%s', which marks tombstones. Rename it, or leave it out."
            .formatted(table.name(), TOMBSTONE));
    JsonNode mapping = SearchCluster.JSON.valueToTree(Map.of("properties", properties));
    leaveOut(
        mapping, cluster.ask("GET", "/" + index + "/_mapping", null).path(index).path("mappings"));
    SearchCluster.Answer answer = cluster.send("PUT", "/" + index + "/_mapping", mapping);
    if (answer.status() == 400) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "OpenSearch refuses a field of table '%s'. Rename it with @Named, or leave it out with --fields. %.1000s"
              .formatted(table.name(), answer.body()));
    }
    cluster.bodyOf(answer);
  }

  /** Removes from an object's mapping each leaf that is mapped already. */
  private static void leaveOut(JsonNode object, JsonNode mapped) {
    var fields = (ObjectNode) object.get("properties");
    for (var field : mapped.path("properties").properties()) {
      String type = field.getValue().path("type").asText("object");
      if (fields.get(field.getKey()) instanceof ObjectNode ours
          && ours.has("properties")
          && (type.equals("object") || type.equals("nested"))
          && field.getValue().path("enabled").asBoolean(true)) {
        leaveOut(ours.put("type", type), field.getValue());
      } else {
        fields.remove(field.getKey());
      }
    }
  }

  private static Map<String, Object> propertiesOf(Shape.Struct struct, int keyFields) {
    Map<String, Object> properties = new LinkedHashMap<>();
    for (Shape.Field field : struct.fields()) {
      properties.put(field.name(), of(field.shape(), properties.size() < keyFields));
    }
    return properties;
  }

  private static Object of(Shape field, boolean isKey) {
    Shape shape = SinkTable.typeOf(field);
    if (shape instanceof Shape.Many many) {
      return of(many.element(), isKey);
    } else if (shape instanceof Shape.SetOf set) {
      return of(set.element(), isKey);
    } else if (shape instanceof Shape.Struct struct) {
      return Map.of("properties", propertiesOf(struct, 0));
    } else if (shape instanceof Shape.MapOf) {
      // Each key would become a field of the mapping, which holds only a thousand.
      return Map.of("type", "object", "enabled", false);
    } else if (shape instanceof Shape.Choice) {
      return EXACT;
    }
    return switch ((Shape.Scalar) shape) {
      case BOOLEAN -> Map.of("type", "boolean");
      case INT -> Map.of("type", "integer");
      case LONG -> Map.of("type", "long");
      case FLOAT -> lenient("float");
      case DOUBLE, DECIMAL -> lenient("double");
      case DATE, INSTANT -> lenient("date");
      case STRING -> isKey ? EXACT : TEXT;
      case UUID -> EXACT;
      case BYTES -> Map.of("type", "binary");
    };
  }

  /** A value that the type cannot index, such as NaN, stays in the document's source. */
  private static Object lenient(String type) {
    return Map.of("type", type, "ignore_malformed", true);
  }
}
