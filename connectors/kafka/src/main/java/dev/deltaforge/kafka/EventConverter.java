package dev.deltaforge.kafka;

import static dev.deltaforge.kafka.Stops.addAgainWith;

import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.kafka.MessageKeys.Form;
import dev.deltaforge.kafka.PayloadReader.Payload;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Converts those of Debezium's events that show a whole row and its key. For one thread. */
final class EventConverter {
  private final List<String> fields;
  private final InputLines lines;
  private final MessageKeys keys;
  private final ConnectorSettings settings;

  EventConverter(
      Shape.Struct fields, InputLines lines, MessageKeys keys, ConnectorSettings settings) {
    this.fields = fields.names();
    this.lines = lines;
    this.keys = keys;
    this.settings = settings;
  }

  void upsert(ChangeEvent event, Change change) throws IOException {
    Payload row = event.after();
    requireAllColumns(row.value());
    boolean doubtsNulls = !settings.takesNulls() && event.mayHaveFalseNulls();
    for (Map.Entry<String, JsonSpan> column : row.value().fields().entrySet()) {
      ConnectType type = row.type().child(column.getKey());
      Shape shape = lines.shapeOf(column.getKey());
      if (column.getValue().isNull()) {
        change.keepsNulls |= type.defaultValue() != null;
        if (doubtsNulls && shape != null && !type.hasOnlyTrueNulls(shape, settings)) {
          throw falseNull(column.getKey(), type, shape);
        }
      } else if (shape != null && type.isOptional() && type.isDefault(column.getValue())) {
        change.columnAtDefault = column.getKey();
      }
    }
    change.line = lines.upsertOf(row);
  }

  void delete(ChangeEvent event, Change change) throws IOException {
    if (event.mayBePostgres()
        && !settings.takesNulls()
        && !event.provesFullIdentity()
        && event.hadFillerIn(keys::isKey)
        && hadValueBesideKey(event)) {
      throw new DoubtException(
          "deletes a key that Debezium may have made up, as it does if the table's replica identity is another index",
          "If the table had REPLICA IDENTITY FULL by then, %s. Otherwise set that, %s"
              .formatted(addAgainWith("nulls=take"), Stops.START_FROM_TABLE));
    }
    change.line = lines.deleteOf(checkKey(event, event.before(), change));
  }

  /** Returns the event's key. Were it not the row's, a delete would leave the record behind. */
  Payload checkKey(ChangeEvent event, Payload row, Change change) throws IOException {
    Map<Form, Payload> readings = keys.readingsOf(change.message.key());
    change.keyForm = keys.formIn(readings, row);
    Payload key = readings.get(change.keyForm);
    if (key == null) {
      throw new DoubtException(
          "has another key than its row",
          "Give the connector's key.converter the class and settings of its value.converter. Then "
              + Stops.START_FROM_TABLE);
    } else if (!settings.hasImmediateKey()) {
      change.step = SharedKeys.Step.of(event, lines.deleteOf(key), hasOldRow(event));
    }
    return key;
  }

  /** Without a schema, a default that Debezium has filled in looks like a value. */
  private boolean hasOldRow(ChangeEvent event) throws IOException {
    if (event.before() == null) {
      return false;
    }
    return event.provesFullIdentity()
        || (settings.takesNulls() && event.changesKey())
        || ((event.before().type().isKnown() || settings.takesNulls()) && hadValueBesideKey(event));
  }

  private boolean hadValueBesideKey(ChangeEvent event) throws IOException {
    return event.hadValueIn(column -> !keys.isKey(column) && !column.startsWith("__"));
  }

  /** Debezium writes every null, so a column that is missing is unknown. */
  private void requireAllColumns(JsonSpan row) throws DoubtException {
    List<String> missing = new ArrayList<>();
    for (String field : fields) {
      if (row.nameInAnyCase(field) == null && !settings.absentColumns().contains(field)) {
        missing.add(field);
      }
    }
    if (!missing.isEmpty()) {
      String problem = "lacks the columns %s, which the input declares".formatted(missing);
      missing.addAll(0, settings.absentColumns());
      throw new DoubtException(
          problem,
          "Debezium leaves out generated columns and those of unknown types, so drop such a field from the input. If null is right wherever a column is missing, "
              + addAgainWith(ConnectorSettings.ABSENT + "=" + String.join(",", missing)));
    }
  }

  private static DoubtException falseNull(String column, ConnectType type, Shape shape) {
    return new DoubtException(
        "has null in the column '%s', which Debezium can also send for a large value that an update left alone"
            .formatted(column),
        "Unless the table had REPLICA IDENTITY FULL by then, set that, and have Debezium snapshot the table again. Then "
            + addAgainWith("nulls=take")
            + (type.hasOnlyTrueNulls(shape, ConnectorSettings.USUAL)
                ? ". If the connector has the defaults %s=bytes and %s=precise, it is enough to give the source those two options"
                    .formatted(ConnectorSettings.BINARY, ConnectorSettings.DECIMAL)
                : ""));
  }
}
