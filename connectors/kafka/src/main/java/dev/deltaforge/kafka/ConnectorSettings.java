package dev.deltaforge.kafka;

import static dev.deltaforge.kafka.KafkaProvider.choice;

import java.io.IOException;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What the operator vouches for about Debezium and its table, since events cannot prove it.
 *
 * @param takesNulls whether the table has the full replica identity
 * @param keepsNulls whether the converter leaves a null in a column that has a default
 * @param hasImmediateKey whether the table's key is unique even within a transaction
 * @param binaryMode is empty if unknown, as are {@code decimalMode} and {@code timeUnit}
 * @param absentColumns those that are null wherever an event lacks them
 * @param snapshots the names of the later snapshots that leave no deleted rows in the input
 */
record ConnectorSettings(
    boolean takesNulls,
    boolean keepsNulls,
    boolean hasImmediateKey,
    String binaryMode,
    String decimalMode,
    String timeUnit,
    List<String> absentColumns,
    List<String> snapshots) {
  static final String NULLS = "nulls";
  static final String REPLACE_NULL = "replace.null.with.default";
  static final String DEFERRABLE = "deferrable";
  static final String BINARY = "binary.handling.mode";
  static final String DECIMAL = "decimal.handling.mode";
  static final String TIME_UNIT = "time.unit";
  static final String SKIPPED = "skipped.operations";
  static final String ABSENT = "absent";
  static final String SNAPSHOTS = "snapshots";
  static final Set<String> OPTIONS =
      Set.of(
          NULLS, REPLACE_NULL, DEFERRABLE, BINARY, DECIMAL, TIME_UNIT, SKIPPED, ABSENT, SNAPSHOTS);

  /** Debezium's default modes. */
  static final ConnectorSettings USUAL = of(Map.of(BINARY, "bytes", DECIMAL, "precise"));

  static ConnectorSettings of(Map<String, String> options) {
    return new ConnectorSettings(
        choice(options, NULLS, "check", "take").equals("take"),
        choice(options, REPLACE_NULL, "true", "false").equals("false"),
        choice(options, DEFERRABLE, "true", "false").equals("false"),
        choice(options, BINARY, "bytes", "base64", "base64-url-safe", "hex"),
        choice(options, DECIMAL, "precise", "double", "string"),
        choice(options, TIME_UNIT, "millis", "micros", "nanos"),
        listOf(options.get(ABSENT)),
        listOf(options.get(SNAPSHOTS)));
  }

  /** Base64 and decimals can have the schema of text, but lack its placeholder. */
  boolean stringsHavePlaceholder() {
    return (binaryMode.equals("bytes") || binaryMode.equals("hex"))
        && (decimalMode.equals("precise") || decimalMode.equals("double"));
  }

  boolean doublesAreSmall() {
    return decimalMode.equals("precise") || decimalMode.equals("string");
  }

  /** A key without a schema may be a plain record's, whose bytes are in Base64. */
  ConnectorSettings forKey(PayloadReader.Payload key) {
    return key.type().isKnown() || !binaryMode.isEmpty()
        ? this
        : new ConnectorSettings(
            takesNulls,
            keepsNulls,
            hasImmediateKey,
            "base64",
            decimalMode,
            timeUnit,
            absentColumns,
            snapshots);
  }

  /** Returns the bytes of a binary column that Debezium has written as text. */
  byte[] decode(String text, boolean hasSchemaOfText) throws IOException {
    if (binaryMode.isEmpty()
        && (hasSchemaOfText || (!text.isEmpty() && text.chars().allMatch(HexFormat::isHexDigit)))) {
      throw new DoubtException(
          "has text for a byte[] field, and does not say how that is encoded",
          "To name the connector's setting, " + Stops.addAgainWith(BINARY + "=MODE"));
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

  private static List<String> listOf(String option) {
    return option == null ? List.of() : List.of(option.split(",", -1));
  }
}
