package dev.deltaforge.kafka;

import static dev.deltaforge.errors.Usage.require;

import dev.deltaforge.protocol.DebeziumSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** Checks those of a Debezium connector's settings whose harm no event shows. */
final class RequiredSettings {
  private static final List<Rule> RULES =
      List.of(
          new Rule("skipped.operations", "t", "it leaves out a TRUNCATE", "none"),
          new Rule(
              "event.converting.failure.handling.mode",
              "warn",
              "a value that it cannot convert, such as a numeric NaN, becomes null",
              "fail"),
          new Rule(
              "event.processing.failure.handling.mode", "fail", "it leaves out bad events", "fail"),
          new Rule("errors.tolerance", "none", "Kafka Connect leaves out bad events", "none"),
          new Rule(
              "snapshot.mode",
              "initial",
              "the topic lacks the first rows or the later changes",
              "initial",
              "always",
              "when_needed"),
          new Rule(
              "time.precision.mode",
              "adaptive",
              "times are cut to milliseconds, or far ones become null",
              "adaptive_time_microseconds",
              "adaptive",
              "isostring",
              "microseconds"),
          new Rule(
              "value.converter",
              "",
              "the worker's converter counts, with settings of its own",
              "org.apache.kafka.connect.json.JsonConverter"),
          new Rule(
              "value.converter.replace.null.with.default",
              "true",
              "a null becomes the column's default",
              "false"),
          new Rule(
              "value.converter.schemas.enable",
              "true",
              "bytes and decimals look like text, and dates like numbers",
              "true"));

  private static final List<Rule> RULES_OF_POSTGRES =
      List.of(
          new Rule(
              "include.unknown.datatypes",
              "false",
              "a change has null for a type such as name",
              "true"),
          new Rule(
              "binary.handling.mode",
              "bytes",
              "the encoded value of a type that it does not know looks like text",
              "bytes"));

  private record Rule(String name, String byDefault, String harm, List<String> sound) {
    Rule(String name, String byDefault, String harm, String... sound) {
      this(name, byDefault, harm, List.of(sound));
    }
  }

  private RequiredSettings() {}

  /** Throws unless the option {@code settings}, which may be null, is that of a sound connector. */
  static void check(String option) {
    boolean isGiven = option != null && !option.equals(DebeziumSettings.FORMER_WORD);
    Map<String, String> settings = isGiven ? DebeziumSettings.in(option) : Map.of();
    List<String> others =
        settings.keySet().stream().filter(it -> !DebeziumSettings.isChecked(it)).toList();
    require(
        others.isEmpty(),
        "The store saves a source's options, so leave these out of 'settings', as `source add` does: "
            + others);
    List<String> lacks = new ArrayList<>();
    List<Rule> rules = new ArrayList<>(RULES);
    if (settings
        .getOrDefault("connector.class", "")
        .toLowerCase(Locale.ROOT)
        .contains("postgres")) {
      rules.addAll(RULES_OF_POSTGRES);
    }
    for (Rule rule : rules) {
      String value = settings.getOrDefault(rule.name, rule.byDefault);
      if (rule.sound.stream().noneMatch(value::equalsIgnoreCase)) {
        lacks.add("- %s=%s, or %s".formatted(rule.name, rule.sound.get(0), rule.harm));
      }
    }
    if (Stream.of(settings.getOrDefault("transforms", "").split(",", -1))
        .map(name -> settings.getOrDefault("transforms." + name.strip() + ".type", ""))
        .anyMatch(type -> type.endsWith("ExtractNewRecordState"))) {
      lacks.add("- no ExtractNewRecordState, which hides deletes");
    }
    require(
        lacks.isEmpty(),
        """
        Debezium's events equal their table only if the connector has these settings:
        %s
        In PostgreSQL, the table needs REPLICA IDENTITY FULL, and a key that is not DEFERRABLE. \
        Save the JSON of such a connector in a file, and add the source with --option \
        settings=FILE. If the source exists, remove it first, which keeps its position. If the \
        topic has events from other settings, submit a snapshot of the table, and leave them out \
        with --option skip=PARTITION:0-LAST."""
            .formatted(String.join("\n", lacks)));
  }
}
