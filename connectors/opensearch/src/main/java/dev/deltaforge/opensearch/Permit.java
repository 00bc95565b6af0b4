package dev.deltaforge.opensearch;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.Map;
import java.util.UUID;

/**
 * A document beside the checkpoint that exists while a step may write rows. It is made before the
 * step begins, and deleted before the step commits or another begins.
 *
 * @param begun the checkpoint with which the step begins
 */
record Permit(SearchCluster cluster, String index, String begun) {
  void grant() throws IOException {
    cluster.ask("PUT", path("_doc"), Map.of());
  }

  void revoke() throws IOException {
    var unused = isFound(cluster.send("DELETE", path("_doc"), null));
  }

  /** Asks with a write, since a node that is cut off may answer a read from its stale copy. */
  boolean holds() throws IOException {
    return isFound(
        cluster.send(
            "POST",
            path("_update") + "?retry_on_conflict=1000",
            Map.of("doc", Map.of("used", true), "detect_noop", false)));
  }

  private boolean isFound(SearchCluster.Answer answer) {
    if (answer.status() >= 300 && answer.status() != SearchCluster.NOT_FOUND) {
      throw cluster.failure(answer);
    }
    return answer.status() < 300;
  }

  private String path(String verb) {
    return "/%s/%s/%s".formatted(index, verb, UUID.nameUUIDFromBytes(begun.getBytes(UTF_8)));
  }
}
