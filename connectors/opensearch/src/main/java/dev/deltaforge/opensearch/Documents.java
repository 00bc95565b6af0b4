package dev.deltaforge.opensearch;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * The documents of one index. A row is only ever written over a {@link Revision} that its writer
 * has seen, so a late request changes nothing that was written or deleted since. A key without a
 * document first gets a tombstone, which searches do not show, and anybody may delete.
 */
record Documents(SearchCluster cluster, String alias) {
  private static final byte[] TOMBSTONE =
      "{\"%s\":true}".formatted(Mappings.TOMBSTONE).getBytes(UTF_8);
  private static final byte[] NO_CHANGE = "{\"doc\":{}}".getBytes(UTF_8);
  private static final int FORBIDDEN = 403;
  private static final int SWEPT_AT_ONCE = 1000;

  /** One write of a document. No later write has the same numbers. */
  record Revision(String id, long sequence, long term) {
    static Revision of(JsonNode answer) {
      return new Revision(
          answer.required("_id").asText(),
          answer.required("_seq_no").asLong(),
          answer.required("_primary_term").asLong());
    }
  }

  /**
   * Gives each id a document, and returns their revisions, but for those that need another try.
   *
   * @param sources by id, with null for a deleted key. That is removed if it proves to be gone
   */
  List<Revision> reserve(Map<String, byte[]> sources) throws IOException {
    var lines = new ByteArrayOutputStream();
    for (String id : sources.keySet()) {
      add(lines, Map.of("create", Map.of("_id", id, "pipeline", "_none")), TOMBSTONE);
    }
    List<JsonNode> items = checked(reserveWithFields(send(lines), sources));
    List<Revision> revisions = new ArrayList<>();
    List<String> taken = new ArrayList<>();
    for (JsonNode item : items) {
      if (statusOf(item) == SearchCluster.CONFLICT) {
        taken.add(item.required("_id").asText());
      } else if (statusOf(item) != SearchCluster.BUSY) {
        revisions.add(Revision.of(item));
      }
    }
    revisions.addAll(find(taken));
    return revisions;
  }

  /** Replaces each revision, or deletes it if its source is null. Returns the ids that are done. */
  List<String> replace(List<Revision> revisions, Function<String, byte[]> sources)
      throws IOException {
    var lines = new ByteArrayOutputStream();
    for (Revision it : revisions) {
      byte[] source = sources.apply(it.id());
      Object condition =
          Map.of("_id", it.id(), "if_seq_no", it.sequence(), "if_primary_term", it.term());
      add(lines, Map.of(source == null ? "delete" : "index", condition), source);
    }
    return checked(send(lines)).stream()
        .filter(item -> statusOf(item) < 300)
        .map(item -> item.required("_id").asText())
        .toList();
  }

  /** Shows all rows to searches, and deletes the tombstones that writers have left. */
  void refreshAndSweep(int resultWindow) throws IOException {
    Object search =
        Map.of(
            "query",
            Map.of("term", Map.of(Mappings.TOMBSTONE, true)),
            "size",
            Math.min(SWEPT_AT_ONCE, resultWindow),
            "_source",
            false,
            "seq_no_primary_term",
            true);
    List<Revision> found;
    do {
      cluster.ask("POST", "/" + alias + "/_refresh", null);
      JsonNode hits = cluster.ask("POST", "/" + alias + "/_search", search).at("/hits/hits");
      found = hits.valueStream().map(Revision::of).toList();
    } while (!replace(found, id -> null).isEmpty());
  }

  /**
   * No request can skip a final pipeline, which may refuse a bare tombstone. Then the tombstone
   * gets its row's fields, and passes the default pipeline too, so that it maps them as its row
   * does. A deleted key has no row, so an empty update asks for its revision.
   */
  private List<JsonNode> reserveWithFields(List<JsonNode> answers, Map<String, byte[]> sources)
      throws IOException {
    var lines = new ByteArrayOutputStream();
    List<JsonNode> items = new ArrayList<>();
    byte[] sample = null;
    for (JsonNode item : answers) {
      String id = item.required("_id").asText();
      if (!hasFailed(item)) {
        items.add(item);
      } else if (sources.get(id) == null) {
        add(lines, Map.of("update", Map.of("_id", id)), NO_CHANGE);
      } else {
        sample = tombstoneWith(sources.get(id));
        add(lines, Map.of("create", Map.of("_id", id)), sample);
      }
    }
    if (sample != null) {
      refuseIfFlagIsDropped(sample);
    }
    for (JsonNode item : send(lines)) {
      if (item.at("/error/type").asText().equals("document_missing_exception")) {
        sources.remove(item.required("_id").asText());
      } else {
        items.add(item);
      }
    }
    return items;
  }

  /** A late tombstone without its flag would be a row. A user who may not ask is trusted. */
  private void refuseIfFlagIsDropped(byte[] tombstone) throws IOException {
    String pipeline =
        unlessForbidden(cluster.send("GET", "/" + alias + "/_settings", null))
            .findPath("default_pipeline")
            .asText();
    if (pipeline.isEmpty() || pipeline.equals("_none")) {
      return;
    }
    String path =
        "/_ingest/pipeline/%s/_simulate"
            .formatted(URLEncoder.encode(pipeline, UTF_8).replace("+", "%20"));
    Object trial =
        Map.of("docs", List.of(Map.of("_source", SearchCluster.JSON.readTree(tombstone))));
    JsonNode result = unlessForbidden(cluster.send("POST", path, trial)).at("/docs/0/doc/_source");
    if (result.isObject() && !result.path(Mappings.TOMBSTONE).asBoolean()) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "The default pipeline '%s' of '%s' drops the field %s, so a deleted row could come back. Have it keep that field. The sink then goes on."
              .formatted(pipeline, alias, Mappings.TOMBSTONE));
    }
  }

  private JsonNode unlessForbidden(SearchCluster.Answer answer) throws IOException {
    return answer.status() == FORBIDDEN ? SearchCluster.JSON.missingNode() : cluster.bodyOf(answer);
  }

  /** Joins the two JSON objects. */
  private static byte[] tombstoneWith(byte[] source) {
    return ByteBuffer.allocate(source.length + TOMBSTONE.length - 1)
        .put(source, 0, source.length - 1)
        .put((byte) ',')
        .put(TOMBSTONE, 1, TOMBSTONE.length - 1)
        .array();
  }

  private List<Revision> find(List<String> ids) throws IOException {
    if (ids.isEmpty()) {
      return List.of();
    }
    SearchCluster.Answer answer =
        cluster.send("POST", "/" + alias + "/_mget?_source=false", Map.of("ids", ids));
    return answer.status() == SearchCluster.BUSY
        ? List.of()
        : cluster
            .bodyOf(answer)
            .required("docs")
            .valueStream()
            .filter(it -> it.path("found").asBoolean())
            .map(Revision::of)
            .toList();
  }

  private List<JsonNode> send(ByteArrayOutputStream lines) throws IOException {
    if (lines.size() == 0) {
      return List.of();
    }
    SearchCluster.Answer answer =
        cluster.send(
            "POST",
            "/%s/_bulk?require_alias=true&filter_path=items.*.status,items.*.error,items.*._id,items.*._seq_no,items.*._primary_term"
                .formatted(alias),
            lines.toByteArray());
    if (answer.status() == SearchCluster.BUSY) {
      return List.of();
    }
    return cluster
        .bodyOf(answer)
        .required("items")
        .valueStream()
        .flatMap(JsonNode::valueStream)
        .toList();
  }

  private List<JsonNode> checked(List<JsonNode> items) {
    for (JsonNode item : items) {
      if (hasFailed(item)) {
        throw cluster.failure(
            new SearchCluster.Answer(statusOf(item), item.path("error").toString()));
      }
    }
    return items;
  }

  /** A conflict, or a busy cluster, only calls for another try. */
  private static boolean hasFailed(JsonNode item) {
    int status = statusOf(item);
    return status >= 300 && status != SearchCluster.CONFLICT && status != SearchCluster.BUSY;
  }

  private static int statusOf(JsonNode item) {
    return item.required("status").asInt();
  }

  private static void add(ByteArrayOutputStream lines, Object action, byte[] source)
      throws IOException {
    lines.write(SearchCluster.JSON.writeValueAsBytes(action));
    lines.write('\n');
    if (source != null) {
      lines.write(source);
      lines.write('\n');
    }
  }
}
