package dev.deltaforge.iceberg;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.function.Supplier;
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

  /**
   * Returns a table with such times in its logs put back to that of its file, which the storage's
   * clock has dated. If that is ahead too, this machine's clock may be the wrong one. Snapshots
   * keep their own times.
   */
  static TableMetadata without(TableMetadata table, Supplier<Instant> written) {
    if (of(table).isEmpty()) {
      return table;
    }
    long most = written.get().toEpochMilli();
    JsonNode json = JsonUtil.parse(TableMetadataParser.toJson(table), it -> it);
    limit(json, "last-updated-ms", most);
    Stream.of("snapshot-log", "metadata-log")
        .forEach(log -> json.path(log).forEach(entry -> limit(entry, "timestamp-ms", most)));
    return TableMetadataParser.fromJson(table.metadataFileLocation(), json.toString());
  }

  private static void limit(JsonNode object, String field, long most) {
    ((ObjectNode) object).put(field, Math.min(most, object.required(field).asLong()));
  }
}
