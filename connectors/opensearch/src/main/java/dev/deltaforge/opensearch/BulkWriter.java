package dev.deltaforge.opensearch;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.connect.sink.Sink;
import dev.deltaforge.connect.sink.SinkRow;
import dev.deltaforge.connect.sink.SinkTable;
import dev.deltaforge.connect.sink.Step;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.io.IOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * Sends rows in bulk requests. It learns the revision of each key's document, checks that its step
 * is still under way, and then writes over those revisions. A later step rewrites each key for
 * which this one has another row, so a request that arrives after that fails.
 */
final class BulkWriter implements Sink.Writer {
  private static final int BULK_BYTES = 2 << 20;
  private static final int LONGEST_ID_BYTES = 512;
  private static final String HASHED = "sha256:";
  private static final int MOST_TRIES = 10;
  private static final long FIRST_PAUSE_MILLIS = 100;
  private static final int BYTES_OF_AN_ACTION = 64;

  private final Documents documents;
  private final Permit permit;
  private final Step step;
  private final boolean hasPlainId;

  /** The sources that are yet to be written, by id. That of a deleted key is null. */
  private final Map<String, byte[]> waiting = new LinkedHashMap<>();

  private long waitingBytes;

  BulkWriter(Documents documents, Permit permit, SinkTable table, Step step) {
    this.documents = documents;
    this.permit = permit;
    this.step = step;
    hasPlainId =
        table.keyFields() == 1 && !SinkTable.isOptional(table.shape().fields().get(0).shape());
  }

  @Override
  public void upsert(SinkRow row) throws Exception {
    add(row, row.json());
  }

  @Override
  public void delete(SinkRow row) throws Exception {
    add(row, null);
  }

  @Override
  public String finish() throws IOException, InterruptedException {
    flush();
    return "";
  }

  private void add(SinkRow row, byte[] source) throws Exception {
    String id = idOf(row);
    waiting.put(id, source);
    waitingBytes += BYTES_OF_AN_ACTION + id.length() + (source == null ? 0L : source.length);
    if (waitingBytes >= BULK_BYTES) {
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
    for (int tries = 0; !waiting.isEmpty(); tries++) {
      if (tries == MOST_TRIES) {
        throw new DeltaForgeException(
            ErrorCode.UNAVAILABLE,
            "OpenSearch is too busy to take rows for '%s', or cannot read them."
                .formatted(documents.alias()));
      } else if (tries > 0) {
        Thread.sleep(FIRST_PAUSE_MILLIS << (tries - 1));
      }
      List<Documents.Revision> revisions = documents.reserve(waiting);
      if (!permit.holds()) {
        throw step.overtaken();
      }
      documents.replace(revisions, waiting::get).forEach(waiting::remove);
    }
    waitingBytes = 0;
  }
}
