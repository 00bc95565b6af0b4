package dev.deltaforge.kafka;

import static dev.deltaforge.kafka.KafkaProvider.choice;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.DebeziumSettings;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * What the operator declares about a topic's values, since their schemas do not say it.
 *
 * @param binaryMode is empty if unknown, as are {@code timeUnit} and {@code timeZone}
 * @param absentColumns those that are null wherever an event lacks them
 * @param snapshots the names of the later snapshots that leave no deleted rows in the input
 * @param alterations the messages at which columns have changed, but not their values
 * @param roundsDecimals whether the connector sends decimals as doubles
 */
record ConnectorSettings(
    String binaryMode,
    String timeUnit,
    Optional<ZoneId> timeZone,
    List<String> absentColumns,
    List<String> snapshots,
    List<String> alterations,
    boolean roundsDecimals) {
  static final String BINARY = "binary.handling.mode";
  static final String TIME_UNIT = "time.unit";
  static final String TIME_ZONE = "time.zone";
  static final String ABSENT = "absent";
  static final String SNAPSHOTS = "snapshots";
  static final String ALTERED = "altered";
  static final Set<String> OPTIONS =
      Set.of(BINARY, TIME_UNIT, TIME_ZONE, ABSENT, SNAPSHOTS, ALTERED);

  /**
   * Only in Debezium's events is a timestamp a wall clock's time. Kafka Connect's is an instant.
   */
  static ConnectorSettings of(Map<String, String> options, boolean isDebezium) {
    String zone = options.getOrDefault(TIME_ZONE, isDebezium ? null : "UTC");
    return new ConnectorSettings(
        choice(options, BINARY, "bytes", "base64", "base64-url-safe", "hex"),
        choice(options, TIME_UNIT, "millis", "micros", "nanos"),
        Optional.ofNullable(zone).map(ConnectorSettings::zoneOf),
        listOf(options.get(ABSENT)),
        listOf(options.get(SNAPSHOTS)),
        listOf(options.get(ALTERED)),
        isDebezium
            && "double"
                .equalsIgnoreCase(
                    DebeziumSettings.in(options.get(DebeziumSettings.OPTION))
                        .get("decimal.handling.mode")));
  }

  /** A key without a schema may be a plain record's, whose bytes are in Base64. */
  ConnectorSettings forKey(PayloadReader.Payload key) {
    return key.type().isKnown() || !binaryMode.isEmpty()
        ? this
        : new ConnectorSettings(
            "base64", timeUnit, timeZone, absentColumns, snapshots, alterations, roundsDecimals);
  }

  /** Returns the instant of a timestamp without a zone, which Debezium sends as if it were UTC. */
  Instant inZone(Instant sent) throws IOException {
    if (timeZone.isEmpty()) {
      throw new DoubtException(
          "has a timestamp without a zone",
          "To name the zone of such columns, "
              + KafkaErrors.addAgainWith(TIME_ZONE + "=UTC or another"));
    }
    var local = LocalDateTime.ofInstant(sent, ZoneOffset.UTC);
    List<ZoneOffset> offsets = timeZone.get().getRules().getValidOffsets(local);
    if (offsets.size() != 1) {
      throw new IOException(
          "has the time %s, which the clocks of %s skip or show twice"
              .formatted(local, timeZone.get()));
    }
    return local.toInstant(offsets.get(0));
  }

  /** Returns the bytes of a binary column that Debezium has written as text. */
  byte[] decode(String text, boolean hasSchemaOfText) throws IOException {
    if (binaryMode.isEmpty()) {
      throw new DoubtException(
          "has text for a byte[] field, and does not say how that is encoded",
          "To name the connector's setting, " + KafkaErrors.addAgainWith(BINARY + "=MODE"));
    } else if (binaryMode.equals("bytes") && hasSchemaOfText) {
      throw new DoubtException(
          "has a column of text for a byte[] field",
          "Declare the field as a String, or correct the source's option " + BINARY);
    }
    return switch (binaryMode) {
      case "hex" -> HexFormat.of().parseHex(text);
      case "base64-url-safe" -> Base64.getUrlDecoder().decode(text);
      default -> Base64.getDecoder().decode(text);
    };
  }

  private static ZoneId zoneOf(String name) {
    try {
      return ZoneId.of(name);
    } catch (DateTimeException e) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE, "The option 'time.zone' is a zone, such as UTC or Europe/Oslo.", e);
    }
  }

  private static List<String> listOf(String option) {
    return option == null ? List.of() : List.of(option.split(",", -1));
  }
}
