package dev.deltaforge.opensearch;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.connect.sink.Sink;
import dev.deltaforge.connect.sink.SinkRow;
import dev.deltaforge.connect.sink.SinkTable;
import dev.deltaforge.connect.sink.Step;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;

/**
 * Sends rows in bulk requests, each with its step's number as its external version. A delete writes
 * a tombstone, because OpenSearch forgets a deleted document's version after a minute.
 */
final class BulkWriter implements Sink.Writer {
  private static final int BULK_BYTES = 2 << 20;
  private static final int LONGEST_ID_BYTES = 512;
  private static final String HASHED = "sha256:";
  private static final int MOST_TRIES = 10;
  private static final long FIRST_PAUSE_MILLIS = 100;
  private static final byte[] TOMBSTONE =
      "{\"%s\":true}".formatted(Mappings.TOMBSTONE).getBytes(UTF_8);
  private static final byte[] BEFORE_ID = "{\"index\":{\"_id\":".getBytes(UTF_8);

  private final SearchCluster cluster;
  private final String path;
  private final Step step;
  private final boolean hasPlainId;
  private final byte[] afterId;
  private final ByteArrayOutputStream lines = new ByteArrayOutputStream();

  /** Where each document ends in {@link #lines}. */
  private List<Integer> ends = new ArrayList<>();

  BulkWriter(SearchCluster cluster, String alias, SinkTable table, Step step) {
    this.cluster = cluster;
    this.step = step;
    path = "/" + alias + "/_bulk?require_alias=true&filter_path=items.*.status,items.*.error";
    hasPlainId =
        table.keyFields() == 1 && !SinkTable.isOptional(table.shape().fields().get(0).shape());
    // A second writer of the same rows has the same version.
    afterId =
        ",\"version\":%d,\"version_type\":\"external_gte\"}}\n"
            .formatted(step.number())
            .getBytes(UTF_8);
  }

  @Override
  public void upsert(SinkRow row) throws Exception {
    add(row, row.json());
  }

  @Override
  public void delete(SinkRow row) throws Exception {
    add(row, TOMBSTONE);
  }

  @Override
  public String finish() throws IOException, InterruptedException {
    flush();
    return "";
  }

  private void add(SinkRow row, byte[] source) throws Exception {
    lines.write(BEFORE_ID);
    lines.write(SearchCluster.JSON.writeValueAsBytes(idOf(row)));
    lines.write(afterId);
    lines.write(source);
    lines.write('\n');
    ends.add(lines.size());
    if (lines.size() >= BULK_BYTES) {
      flush();
    }
  }

  private String idOf(SinkRow row) throws IOException, NoSuchAlgorithmException {
    Object only = hasPlainId ? row.get(0) : null;
    String id =
        only instanceof String
                || only instanceof Long
                || only instanceof Integer
                || only instanceof UUID
            ? only.toString()
            : row.keyJson();
    byte[] bytes = id.getBytes(UTF_8);
    return bytes.length == 0 || bytes.length > LONGEST_ID_BYTES || id.startsWith(HASHED)
        ? HASHED + HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes))
        : id;
  }

  private void flush() throws IOException, InterruptedException {
    for (int tries = 0; !ends.isEmpty(); tries++) {
      if (tries > 0) {
        Thread.sleep(FIRST_PAUSE_MILLIS << (tries - 1));
      }
      send(/* isLastTry= */ tries == MOST_TRIES - 1);
    }
  }

  /** Keeps only the documents for which the cluster was too busy. */
  private void send(boolean isLastTry) throws IOException {
    byte[] body = lines.toByteArray();
    SearchCluster.Answer answer = cluster.send("POST", path, body);
    if (answer.status() == SearchCluster.BUSY && !isLastTry) {
      return;
    }
    JsonNode items = cluster.bodyOf(answer).required("items");
    List<Integer> sent = ends;
    ends = new ArrayList<>();
    lines.reset();
    for (int i = 0; i < sent.size(); i++) {
      JsonNode item = items.required(i).required("index");
      int status = item.required("status").asInt();
      if (status == SearchCluster.BUSY && !isLastTry) {
        int start = i == 0 ? 0 : sent.get(i - 1);
        lines.write(body, start, sent.get(i) - start);
        ends.add(lines.size());
      } else if (status == SearchCluster.CONFLICT) {
        throw step.overtaken();
      } else if (status >= 300) {
        throw cluster.failure(new SearchCluster.Answer(status, item.path("error").toString()));
      }
    }
  }
}
