package dev.deltaforge.opensearch;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.connect.sink.Step;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Keeps a sink's checkpoint as a document in an index of its own. */
record CheckpointDocument(SearchCluster cluster, String index) {
  private static final String FIELD = "checkpoint";
  private static final String INDEXES = "indexes";

  /**
   * What the document holds.
   *
   * @param indexes the sink's indexes by name, each with its identity if the text describes its
   *     rows, and else with an empty one. Null if format 6 wrote the document
   */
  record Saved(String text, Map<String, String> indexes) {}

  Optional<Saved> read() throws IOException {
    return document().map(it -> new Saved(textOf(it), indexesOf(it)));
  }

  /**
   * Replaces {@code expected}, which is null if there is none, or throws {@link Step#overtaken}.
   */
  void replace(Step step, String expected, Saved next) throws IOException {
    Optional<JsonNode> document = document();
    if (!Objects.equals(expected, document.map(CheckpointDocument::textOf).orElse(null))) {
      throw step.overtaken();
    }
    String condition =
        document
            .map(
                it ->
                    "if_seq_no=%s&if_primary_term=%s"
                        .formatted(it.get("_seq_no"), it.get("_primary_term")))
            .orElse("op_type=create");
    SearchCluster.Answer answer =
        cluster.send(
            "PUT",
            "/%s/_doc/1?%s".formatted(index, condition),
            Map.of(FIELD, next.text(), INDEXES, next.indexes()));
    if (answer.status() == SearchCluster.CONFLICT) {
      throw step.overtaken();
    }
    cluster.bodyOf(answer);
  }

  Permit permitOf(String begun) {
    return new Permit(cluster, index, begun);
  }

  void createIndex() throws IOException {
    Map<String, String> settings = new HashMap<>(IndexIdentities.DURABLE);
    settings.putAll(Map.of("number_of_shards", "1", "auto_expand_replicas", "0-2"));
    SearchCluster.Answer answer =
        cluster.send(
            "PUT", "/" + index, Map.of("settings", settings, "mappings", Map.of("dynamic", false)));
    if (!answer.body().contains("resource_already_exists_exception")) {
      cluster.bodyOf(answer);
    }
  }

  private Optional<JsonNode> document() throws IOException {
    SearchCluster.Answer answer = cluster.send("GET", "/%s/_doc/1".formatted(index), null);
    return answer.status() == SearchCluster.NOT_FOUND
        ? Optional.empty()
        : Optional.of(cluster.bodyOf(answer));
  }

  private static Map<String, String> indexesOf(JsonNode document) {
    JsonNode saved = document.required("_source").get(INDEXES);
    if (saved == null) {
      return null;
    }
    Map<String, String> indexes = new HashMap<>();
    saved.properties().forEach(it -> indexes.put(it.getKey(), it.getValue().asText()));
    return indexes;
  }

  private static String textOf(JsonNode document) {
    return document.required("_source").required(FIELD).asText();
  }
}
