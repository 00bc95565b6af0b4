package dev.deltaforge.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.protocol.json.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * Stops at an event in which a declared column has another type or a later place than before. An
 * {@code ALTER TABLE} that does so may rewrite every row, and sends no event for any.
 */
final class ColumnHistory {
  private static final String LATEST = "columns";

  /** Has the place of the event that brought the latest layout. */
  private static final String SINCE = "latest columns since";

  /** Older events, repeated or in other partitions, may return to a layout that was taken. */
  private static final String TAKEN = "columns ";

  private final MessageFormat format;
  private final BatchMarks marks;
  private final List<String> fields;
  private Layout last;

  /** A table's columns in their order. */
  record Layout(List<String> names, List<String> types) {}

  ColumnHistory(MessageFormat format, BatchMarks marks, List<String> fields) {
    this.format = format;
    this.marks = marks;
    this.fields = fields;
  }

  /** Returns false if the latest event that was taken is known to lack this column. */
  static boolean mayHaveHad(String column, BatchMarks marks) {
    return !marks.has(LATEST)
        || marks.read(LATEST, Layout.class).names.stream().anyMatch(column::equalsIgnoreCase);
  }

  void check(MessageChange change) {
    if (change.startsAnew) {
      marks.put(LATEST, "");
      last = null;
    }
    if (change.layout == null || change.layout.equals(last)) {
      return;
    }
    last = change.layout;
    String json = Json.WIRE.tree(last).toString();
    String taken = TAKEN + UUID.nameUUIDFromBytes(json.getBytes(UTF_8));
    long place = change.row == null ? 0 : change.row.place();
    boolean isNew = marks.has(SINCE) && place > Long.parseLong(marks.get(SINCE));
    if (marks.has(LATEST) && marks.has(taken) && (!isNew || marks.get(LATEST).equals(json))) {
      return;
    } else if (marks.has(LATEST) && change.snapshot == null) {
      requireUnchanged(marks.read(LATEST, Layout.class), change);
    }
    marks.put(LATEST, json);
    marks.put(SINCE, Long.toString(place));
    marks.set(taken);
  }

  private void requireUnchanged(Layout old, MessageChange change) {
    List<String> changed =
        last.names.stream()
            .filter(name -> fields.stream().anyMatch(name::equalsIgnoreCase))
            .filter(name -> hasChanged(name, old, change.row != null && change.row.isPostgres()))
            .toList();
    String place = change.message.partition() + ":" + change.message.offset();
    List<String> vouched = new ArrayList<>(format.connector().alterations());
    if (!changed.isEmpty() && !vouched.contains(place)) {
      vouched.add(place);
      throw KafkaErrors.at(
          change.message,
          "shows that the columns %s have another type, or were dropped and added again, which changes rows without events. A column before them that the connector has begun to send looks the same"
              .formatted(changed),
          "If all values have stayed, %s. Otherwise %s"
              .formatted(
                  KafkaErrors.addAgainWith(
                      ConnectorSettings.ALTERED + "=" + String.join(",", vouched)),
                  KafkaErrors.START_FROM_TABLE));
    }
    change.isAltered = !changed.isEmpty();
  }

  /** PostgreSQL adds columns only at the end, so there even a new name overtakes no column. */
  private boolean hasChanged(String name, Layout old, boolean isPostgres) {
    int was = old.names.indexOf(name);
    if (was < 0) {
      return false;
    }
    int is = last.names.indexOf(name);
    return !old.types.get(was).equals(last.types.get(is))
        || (isPostgres && is > was)
        || last.names.subList(0, is).stream().anyMatch(it -> old.names.indexOf(it) > was);
  }
}
