package dev.deltaforge.kafka;

import dev.deltaforge.kafka.PayloadReader.Payload;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;

/** One of Debezium's events, in its envelope. Each of its three objects may be null. */
record ChangeEvent(
    String operation, Payload before, Payload after, JsonSpan source, long sentMillis) {
  /** The fields in which connectors give a place in their database's log. */
  private static final List<String> PLACES = List.of("lsn", "commit_lsn", "scn", "file", "pos");

  static ChangeEvent of(Payload envelope) throws IOException {
    return new ChangeEvent(
        envelope.value().text("op"),
        rowOf(envelope, "before"),
        rowOf(envelope, "after"),
        envelope.value().fields().get("source"),
        numberIn(envelope.value(), "ts_ms"));
  }

  /** A table's own row may have a column "op" too. */
  static boolean isEnvelope(JsonSpan value) {
    Map<String, JsonSpan> fields = value.fields();
    return fields.containsKey("op")
        && (fields.containsKey("before")
            || fields.containsKey("after")
            || (fields.containsKey("source") && fields.get("source").startsWith('{')));
  }

  boolean isPostgres() throws IOException {
    return sourceText("connector").equals("postgresql");
  }

  /** A binary log has whole old rows. Other databases may send null for a large old value. */
  boolean isFromBinlog() throws IOException {
    return List.of("mysql", "mariadb").contains(sourceText("connector"));
  }

  /** With the full replica identity, PostgreSQL sends the old row of every update and delete. */
  boolean disprovesFullIdentity() throws IOException {
    return (operation.equals("u") || operation.equals("d")) && before == null && isPostgres();
  }

  /** Returns 0 for a field that is null or absent. */
  long sourceNumber(String field) throws IOException {
    return numberIn(source, field);
  }

  private static long numberIn(JsonSpan object, String field) throws IOException {
    JsonSpan value = object == null ? null : object.fields().get(field);
    return value == null || value.isNull() ? 0 : Long.parseLong(value.text());
  }

  /**
   * Returns whether the event may be an update under another identity, which omits unchanged large
   * values. A change of the key ends in a create without an old row. An index as the identity sends
   * an old row, but its columns are NOT NULL, so a nullable column's old value rules that out.
   */
  boolean mayOmitLargeValues(boolean changesKey) throws IOException {
    return isPostgres()
        && (before == null
            ? changesKey
            : before.value().fields().entrySet().stream()
                .noneMatch(
                    it ->
                        !it.getValue().isNull() && before.type().child(it.getKey()).isOptional()));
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

  /** Returns whether no row of a snapshot that is under way can follow this event. */
  boolean endsSnapshot() throws IOException {
    return snapshot() == null || sourceText("snapshot").startsWith("last");
  }

  /** Debezium calls the first row of its first table "first", even if that table has no other. */
  boolean mayBeWholeSnapshot() throws IOException {
    return sourceText("snapshot").equals("first");
  }

  /** Returns an empty text for a field that is null or absent. */
  private String sourceText(String field) throws IOException {
    JsonSpan value = source == null ? null : source.fields().get(field);
    return value == null || value.isNull() ? "" : value.text();
  }

  private static Payload rowOf(Payload envelope, String name) throws IOException {
    JsonSpan row = envelope.value().fields().get(name);
    return row == null || row.isNull() ? null : envelope.child(name);
  }
}
