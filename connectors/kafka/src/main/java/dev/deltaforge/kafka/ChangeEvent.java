package dev.deltaforge.kafka;

import dev.deltaforge.kafka.PayloadReader.Payload;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * One of Debezium's events, in its envelope. Each of its three objects may be null.
 *
 * @param changesKey whether it is one half of an update of the key, which arrives as a delete and a
 *     create
 */
record ChangeEvent(
    String operation,
    Payload before,
    Payload after,
    JsonSpan source,
    boolean mayBePostgres,
    boolean changesKey) {
  private static final String POSTGRES = "postgresql";

  /** The fields in which connectors give a place in their database's log. */
  private static final List<String> PLACES = List.of("lsn", "commit_lsn", "scn", "file", "pos");

  static ChangeEvent of(ConsumerRecord<?, ?> message, Payload envelope) throws IOException {
    JsonSpan source = envelope.value().fields().get("source");
    return new ChangeEvent(
        envelope.value().text("op"),
        rowOf(envelope, "before"),
        rowOf(envelope, "after"),
        source,
        source == null || source.text("connector").equals(POSTGRES),
        hasOtherKey(message));
  }

  /** A table's own row may have a column "op" too. */
  static boolean isEnvelope(JsonSpan value) {
    Map<String, JsonSpan> fields = value.fields();
    return fields.containsKey("op")
        && (fields.containsKey("before")
            || fields.containsKey("after")
            || (fields.containsKey("source") && fields.get("source").startsWith('{')));
  }

  /**
   * Returns whether a null may mean "unchanged". PostgreSQL's log omits a large value that an
   * update left alone, unless the table has the full replica identity. Debezium fills the gap with
   * its placeholder if that fits the column's type, and otherwise with null.
   */
  boolean mayHaveFalseNulls() {
    boolean mayBeUpdate = operation.equals("c") ? changesKey : !operation.equals("r");
    return mayBePostgres && mayBeUpdate && !provesFullIdentity();
  }

  /**
   * Other identities send an old row too, when one of their columns changes. Those columns are NOT
   * NULL, so only the full identity gives the old value of a nullable column.
   */
  boolean provesFullIdentity() {
    return before != null
        && before.value().fields().entrySet().stream()
            .anyMatch(
                it -> {
                  ConnectType type = before.type().child(it.getKey());
                  return type.isOptional()
                      && !it.getValue().isNull()
                      && !type.isDefault(it.getValue());
                });
  }

  /** Returns whether one of these columns has an old value that Debezium may have made up. */
  boolean hadFillerIn(Predicate<String> columns) throws IOException {
    return had(columns, /* filler= */ true);
  }

  /** Returns whether one of these columns has an old value that must be from the database. */
  boolean hadValueIn(Predicate<String> columns) throws IOException {
    return had(columns, /* filler= */ false);
  }

  /**
   * Names the snapshot that the event is part of, by its place in the log. Returns null for a
   * change, and for an incremental snapshot, beside which the changes go on.
   */
  String snapshot() throws IOException {
    if (!operation.equals("r") || sourceText("snapshot").equals("incremental")) {
      return null;
    }
    var name = new StringJoiner("-").setEmptyValue("unnamed");
    for (String place : PLACES) {
      if (!sourceText(place).isEmpty()) {
        name.add(sourceText(place));
      }
    }
    return name.toString();
  }

  /** Returns an empty text for a field that is null or absent. */
  String sourceText(String field) throws IOException {
    JsonSpan value = source == null ? null : source.fields().get(field);
    return value == null || value.isNull() ? "" : value.text();
  }

  private boolean had(Predicate<String> columns, boolean filler) throws IOException {
    for (Map.Entry<String, JsonSpan> it : before.value().fields().entrySet()) {
      if (columns.test(it.getKey())
          && before.type().child(it.getKey()).mayBeFiller(it.getValue()) == filler) {
        return true;
      }
    }
    return false;
  }

  private static Payload rowOf(Payload envelope, String name) throws IOException {
    JsonSpan row = envelope.value().fields().get(name);
    return row == null || row.isNull() ? null : envelope.child(name);
  }

  private static boolean hasOtherKey(ConsumerRecord<?, ?> message) {
    return message.headers().lastHeader("__debezium.oldkey") != null
        || message.headers().lastHeader("__debezium.newkey") != null;
  }
}
