package dev.deltaforge.kafka;

import static dev.deltaforge.errors.Usage.require;
import static dev.deltaforge.kafka.KafkaProvider.choice;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.protocol.DebeziumSettings;
import dev.deltaforge.protocol.json.Json;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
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
 * @param keys "text" or "json" if the operator has said how keys are written, and otherwise empty
 * @param skipsPartialUpdates whether updates that lack an unchanged column are left out
 * @param takesNulls whether the operator has checked that a doubtful null is a true one
 * @param placeholders the JSON that Debezium sends in place of an unchanged column, for each type
 * @param skipped the messages that the operator has chosen to go on without
 * @param leastRetentionMillis the operator's word that the topic always keeps tombstones so long
 */
record MessageFormat(
    boolean isDebezium,
    Tombstones tombstones,
    String keys,
    ConnectorSettings connector,
    boolean skipsPartialUpdates,
    boolean takesNulls,
    List<byte[]> placeholders,
    List<Range> skipped,
    OptionalLong leastRetentionMillis) {
  static final String RETENTION = "delete.retention.ms";
  private static final String FORMAT = "format";
  private static final String KEYS = "keys";
  private static final String NULLS = "nulls";
  private static final String PARTIAL_UPDATES = "partial_updates";
  private static final String PLACEHOLDER = "placeholder";
  private static final String SKIP = "skip";
  private static final String TOMBSTONES = "tombstones";
  private static final Pattern RANGE = Pattern.compile("(\\d{1,9}):(\\d{1,18})(?:-(\\d{1,18}))?");

  private static final String DECLARE_FORMAT =
      """
      Say what the topic has: --option format=records for JSON records, or --option \
      format=debezium for Debezium's events in their envelope. Flattened events are neither, since \
      they hide deletes and unchanged values. If the source exists, remove it and add it again, \
      which keeps its position.""";

  static final Set<String> OPTIONS =
      Set.of(
          FORMAT,
          KEYS,
          NULLS,
          PARTIAL_UPDATES,
          PLACEHOLDER,
          RETENTION,
          DebeziumSettings.OPTION,
          SKIP,
          TOMBSTONES);

  /** What a tombstone does. */
  enum Tombstones {
    /** It deletes, unless {@link TopicHistory} stops the source. */
    CHECK,
    DELETE,
    SKIP
  }

  record Range(int partition, long first, long last) {
    /** Writes ranges as the option {@code skip} takes them. */
    static String join(Stream<Range> ranges) {
      return ranges.map(Range::toString).collect(Collectors.joining(","));
    }

    @Override
    public String toString() {
      return partition + ":" + first + (first == last ? "" : "-" + last);
    }
  }

  static MessageFormat of(Map<String, String> options) {
    String format = choice(options, FORMAT, "records", "debezium");
    require(!format.isEmpty(), DECLARE_FORMAT);
    boolean isDebezium = format.equals("debezium");
    if (isDebezium) {
      RequiredSettings.check(options.get(DebeziumSettings.OPTION));
    }
    String tombstones = choice(options, TOMBSTONES, "check", "delete", "skip");
    String retention = options.get(RETENTION);
    require(
        retention == null || retention.matches("\\d{1,18}"),
        "The option '%s' is a number of milliseconds.".formatted(RETENTION));
    return new MessageFormat(
        isDebezium,
        tombstones.isEmpty()
            ? Tombstones.CHECK
            : Tombstones.valueOf(tombstones.toUpperCase(Locale.ROOT)),
        choice(options, KEYS, "text", "json"),
        ConnectorSettings.of(options, isDebezium),
        choice(options, PARTIAL_UPDATES, "stop", "skip").equals("skip"),
        choice(options, NULLS, "stop", "take").equals("take"),
        formsOf(options.getOrDefault(PLACEHOLDER, "__debezium_unavailable_value")),
        Stream.ofNullable(options.get(SKIP))
            .flatMap(ranges -> Stream.of(ranges.split(",", -1)))
            .map(MessageFormat::rangeOf)
            .toList(),
        Stream.ofNullable(retention).mapToLong(Long::parseLong).findFirst());
  }

  boolean takesTombstones() {
    return tombstones != Tombstones.SKIP;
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

  boolean skipsAllUpTo(ConsumerRecord<?, ?> message) {
    return unskippedPartOf(new Range(message.partition(), 0, message.offset())).isEmpty();
  }

  /** Writes what the option {@code skip} leaves of some ranges. */
  String unskipped(Stream<Range> ranges) {
    return Range.join(ranges.flatMap(range -> unskippedPartOf(range).stream()));
  }

  /** Writes what the option {@code skip} leaves of all messages before some offsets. */
  String unskippedBefore(Offsets offsets) {
    return unskipped(offsets.reachedBy(Map.of()).rangesUpTo(offsets));
  }

  /** Returns the range from its first message that is not skipped, if it has one. */
  private Optional<Range> unskippedPartOf(Range range) {
    long first = range.first;
    for (Range skip : skipped.stream().sorted(Comparator.comparingLong(Range::first)).toList()) {
      if (skip.partition == range.partition && skip.first <= first) {
        first = Math.max(first, skip.last + 1);
      }
    }
    return Optional.of(new Range(range.partition, first, range.last))
        .filter(it -> it.first <= it.last);
  }

  /** Returns the failure at a bad message. */
  DeltaForgeException refusal(ConsumerRecord<byte[], byte[]> message, String problem) {
    return KafkaErrors.at(
        message,
        problem,
        "To go on without that message, " + KafkaErrors.addAgainWith("skip=" + skipAlso(message)));
  }

  /** Returns the value of the option that skips this message too. */
  private String skipAlso(ConsumerRecord<?, ?> message) {
    var range = new Range(message.partition(), message.offset(), message.offset());
    return Range.join(Stream.concat(skipped.stream(), Stream.of(range)));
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
