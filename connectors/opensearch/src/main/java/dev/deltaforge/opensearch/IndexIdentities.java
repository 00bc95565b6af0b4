package dev.deltaforge.opensearch;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.io.IOException;
import java.util.Map;
import java.util.UUID;

/**
 * Tells whether indexes still have all writes that they confirmed. An index's <em>identity</em>
 * outlasts restarts and failovers. It changes with a restore, and when a shard is started from an
 * empty or stale copy, since that begins another history.
 *
 * @param indexes the settings and aliases of each
 */
record IndexIdentities(JsonNode indexes, JsonNode statistics) {
  private static final String DURABILITY = "index.translog.durability";

  /** The settings under which a confirmed write outlasts a crash. */
  static final Map<String, String> DURABLE = Map.of(DURABILITY, "request");

  static IndexIdentities read(SearchCluster cluster, String pattern) throws IOException {
    return new IndexIdentities(
        list(cluster, pattern),
        cluster.ask(
            "GET",
            "/%s/_stats/docs?level=shards&filter_path=**.primary,**.history_uuid"
                .formatted(pattern),
            null));
  }

  static JsonNode list(SearchCluster cluster, String pattern) throws IOException {
    return cluster.ask(
        "GET", "/" + pattern + "?flat_settings=true&expand_wildcards=open,closed", null);
  }

  boolean isDurable(String index) {
    return !setting(index, DURABILITY).asText().equalsIgnoreCase("async");
  }

  /** Returns the most hits that the index's own settings let a search ask for. */
  int resultWindow(String index) {
    return setting(index, "index.max_result_window").asInt(Integer.MAX_VALUE);
  }

  /** Throws while a shard has no primary, since it may yet come back whole. */
  String of(String index) {
    var text = new StringBuilder(setting(index, "index.uuid").asText());
    text.append(setting(index, "index.history.uuid").asText());
    for (int shard = 0; shard < setting(index, "index.number_of_shards").asInt(); shard++) {
      text.append(historyOf(index, shard));
    }
    return UUID.nameUUIDFromBytes(text.toString().getBytes(UTF_8)).toString();
  }

  private String historyOf(String index, int shard) {
    for (JsonNode copy :
        statistics.path("indices").path(index).path("shards").path(Integer.toString(shard))) {
      JsonNode history = copy.at("/commit/user_data/history_uuid");
      if (copy.at("/routing/primary").asBoolean() && history.isTextual()) {
        return history.asText();
      }
    }
    throw new DeltaForgeException(
        ErrorCode.UNAVAILABLE,
        "In OpenSearch, shard %d of '%s' has no active primary, or the index is closed. The sink waits for it. If it is lost, delete that index."
            .formatted(shard, index));
  }

  private JsonNode setting(String index, String name) {
    return indexes.path(index).path("settings").path(name);
  }
}
