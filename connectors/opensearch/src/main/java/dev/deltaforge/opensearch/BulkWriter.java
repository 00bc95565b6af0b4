package dev.deltaforge.opensearch;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.api.codec.Shape;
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
import java.util.Set;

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
  private static final Set<Shape> ALWAYS_PLAIN =
      Set.of(Shape.Scalar.STRING, Shape.Scalar.LONG, Shape.Scalar.INT, Shape.Scalar.UUID);

  private final Documents documents;
  private final Permit permit;
  private final Step step;
  private final boolean hasOneKeyField;

  /** The sources that are yet to be written, by id. That of a deleted key is null. */
  private final Map<String, byte[]> waiting = new LinkedHashMap<>();

  private long waitingBytes;

  BulkWriter(Documents documents, Permit permit, SinkTable table, Step step) {
    this.documents = documents;
    this.permit = permit;
    this.step = step;
    hasOneKeyField = table.keyFields() == 1;
  }

  /** Returns whether release 0.4.0 gave a table's documents other ids, which were JSON arrays. */
  static boolean hadOtherIds(SinkTable table) {
    if (table.keyFields() != 1) {
      return false;
    }
    Shape field = table.shape().fields().get(0).shape();
    Shape type = SinkTable.typeOf(field);
    return SinkTable.isOptional(field)
        || !(type instanceof Shape.Choice || ALWAYS_PLAIN.contains(type));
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
    Object only = hasOneKeyField ? row.get(0) : null;
    String id =
        only == null ? row.keyJson() : only instanceof String text ? text : unquoted(row.json(0));
    byte[] bytes = id.getBytes(UTF_8);
    // An absent value must not have the id of any text.
    return bytes.length == 0
            || bytes.length > LONGEST_ID_BYTES
            || id.startsWith(HASHED)
            || (hasOneKeyField && only == null)
        ? HASHED + HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes))
        : id;
  }

  /** Only a text's JSON has escapes. */
  private static String unquoted(String json) {
    return json.startsWith("\"") ? json.substring(1, json.length() - 1) : json;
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
