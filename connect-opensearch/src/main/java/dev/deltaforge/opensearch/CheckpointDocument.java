package dev.deltaforge.opensearch;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.connect.sink.Step;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Keeps a sink's checkpoint as the only document of an index. */
record CheckpointDocument(SearchCluster cluster, String index) {
  private static final String FIELD = "checkpoint";

  Optional<String> read() throws IOException {
    return document().map(CheckpointDocument::textOf);
  }

  /**
   * Replaces {@code expected}, which is null if there is none, or throws {@link Step#overtaken}.
   */
  void replace(Step step, String expected, String next) throws IOException {
    Optional<JsonNode> document = document();
    if (!Objects.equals(expected, document.map(CheckpointDocument::textOf).orElse(null))) {
      throw step.overtaken();
    }
    if (document.isEmpty()) {
      createIndex();
    }
    String condition =
        document
            .map(
                it ->
                    "if_seq_no=%s&if_primary_term=%s"
                        .formatted(it.get("_seq_no"), it.get("_primary_term")))
            .orElse("op_type=create");
    SearchCluster.Answer answer =
        cluster.send("PUT", "/%s/_doc/1?%s".formatted(index, condition), Map.of(FIELD, next));
    if (answer.status() == SearchCluster.CONFLICT) {
      throw step.overtaken();
    }
    cluster.bodyOf(answer);
  }

  private void createIndex() throws IOException {
    SearchCluster.Answer answer =
        cluster.send(
            "PUT",
            "/" + index,
            Map.of(
                "settings", Map.of("number_of_shards", 1, "auto_expand_replicas", "0-2"),
                "mappings", Map.of("dynamic", false)));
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

  private static String textOf(JsonNode document) {
    return document.required("_source").required(FIELD).asText();
  }
}
