package dev.deltaforge.kafka;

import static dev.deltaforge.kafka.KafkaProvider.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.protocol.json.Json;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * The options that say how messages become records.
 *
 * @param takesNulls whether the operator vouches for {@link DoubtfulNulls}
 * @param skipsPartialUpdates whether every read does what {@code --skip-changed} does. A replay or
 *     reload can pass such an update in no other way
 * @param placeholders the JSON that Debezium sends in place of an unchanged column, for each type
 * @param skipped the messages that the operator has chosen to go on without
 */
record MessageFormat(
    boolean isDebezium,
    Tombstones tombstones,
    boolean takesNulls,
    boolean skipsPartialUpdates,
    List<byte[]> placeholders,
    List<Range> skipped) {
  private static final String FORMAT = "format";
  private static final String NULLS = "nulls";
  private static final String PARTIAL_UPDATES = "partial_updates";
  private static final String PLACEHOLDER = "placeholder";
  private static final String SKIP = "skip";
  private static final String TOMBSTONES = "tombstones";
  private static final Pattern RANGE = Pattern.compile("(\\d{1,9}):(\\d{1,18})(?:-(\\d{1,18}))?");

  static final Set<String> OPTIONS =
      Set.of(FORMAT, NULLS, PARTIAL_UPDATES, PLACEHOLDER, SKIP, TOMBSTONES);

  /** What a tombstone does. */
  enum Tombstones {
    /** It deletes, unless {@link KeyEvidence} stops the source. */
    CHECK,
    DELETE,
    SKIP
  }

  record Range(int partition, long first, long last) {
    @Override
    public String toString() {
      return partition + ":" + first + (first == last ? "" : "-" + last);
    }
  }

  static MessageFormat of(Map<String, String> options) {
    String format = options.getOrDefault(FORMAT, "json");
    require(format.matches("json|debezium"), "The option 'format' is json or debezium.");
    String tombstones = options.getOrDefault(TOMBSTONES, "check");
    require(
        tombstones.matches("check|delete|skip"),
        "The option 'tombstones' is check, delete or skip.");
    String nulls = options.getOrDefault(NULLS, "check");
    require(nulls.matches("check|take"), "The option 'nulls' is check or take.");
    String partial = options.getOrDefault(PARTIAL_UPDATES, "stop");
    require(partial.matches("stop|skip"), "The option 'partial_updates' is stop or skip.");
    return new MessageFormat(
        format.equals("debezium"),
        Tombstones.valueOf(tombstones.toUpperCase(Locale.ROOT)),
        nulls.equals("take"),
        partial.equals("skip"),
        formsOf(options.getOrDefault(PLACEHOLDER, "__debezium_unavailable_value")),
        Stream.ofNullable(options.get(SKIP))
            .flatMap(ranges -> Stream.of(ranges.split(",", -1)))
            .map(MessageFormat::rangeOf)
            .toList());
  }

  boolean skips(ConsumerRecord<?, ?> message) {
    for (Range range : skipped) {
      if (range.partition == message.partition()
          && range.first <= message.offset()
          && message.offset() <= range.last) {
        return true;
      }
    }
    return false;
  }

  /** Returns the value of the option that skips this message too. */
  String skipAlso(ConsumerRecord<?, ?> message) {
    var range = new Range(message.partition(), message.offset(), message.offset());
    return Stream.concat(skipped.stream(), Stream.of(range))
        .map(Range::toString)
        .collect(Collectors.joining(","));
  }

  boolean isPlaceholder(JsonSpan value) {
    for (byte[] placeholder : placeholders) {
      if (value.is(placeholder)) {
        return true;
      }
    }
    return false;
  }

  private static Range rangeOf(String text) {
    Matcher range = RANGE.matcher(text);
    require(
        range.matches(),
        "Write the option 'skip' as PARTITION:OFFSET or PARTITION:FIRST-LAST, joined by commas.");
    return new Range(
        Integer.parseInt(range.group(1)),
        Long.parseLong(range.group(2)),
        Long.parseLong(range.group(range.group(3) == null ? 2 : 3)));
  }

  /**
   * Those of text, of binary in each encoding, of arrays of texts, numbers and UUIDs, and of
   * hstore.
   */
  private static List<byte[]> formsOf(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return Stream.of(
            text,
            bytes,
            HexFormat.of().formatHex(bytes),
            List.of(text),
            List.of(bytes),
            IntStream.range(0, bytes.length).map(i -> bytes[i]).toArray(),
            List.of(UUID.nameUUIDFromBytes(bytes)),
            Map.of(text, text),
            new String(Json.WIRE.write(Map.of(text, text)), UTF_8))
        .map(Json.WIRE::write)
        .toList();
  }
}
