package dev.deltaforge.iceberg;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.HistoryEntry;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.util.JsonUtil;

/** Iceberg refuses to change a table whose logs are over a minute ahead of the clock. */
final class FutureTimes {
  private static final Duration TOLERANCE = Duration.ofMinutes(1);

  private FutureTimes() {}

  /** Returns the time of a table's last change, if Iceberg would refuse another for it. */
  static Optional<Instant> of(TableMetadata table) {
    long last =
        LongStream.concat(
                LongStream.of(table.lastUpdatedMillis()),
                table.snapshotLog().stream().mapToLong(HistoryEntry::timestampMillis))
            .max()
            .orElseThrow();
    return Optional.of(Instant.ofEpochMilli(last)).filter(Instant.now().plus(TOLERANCE)::isBefore);
  }

  /** Returns a table with such times in its logs put back to now. Snapshots keep their own. */
  static TableMetadata without(TableMetadata table) {
    if (of(table).isEmpty()) {
      return table;
    }
    long now = System.currentTimeMillis();
    JsonNode json = JsonUtil.parse(TableMetadataParser.toJson(table), it -> it);
    limit(json, "last-updated-ms", now);
    Stream.of("snapshot-log", "metadata-log")
        .forEach(log -> json.path(log).forEach(entry -> limit(entry, "timestamp-ms", now)));
    return TableMetadataParser.fromJson(table.metadataFileLocation(), json.toString());
  }

  private static void limit(JsonNode object, String field, long most) {
    ((ObjectNode) object).put(field, Math.min(most, object.required(field).asLong()));
  }
}
