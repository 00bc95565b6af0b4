package dev.deltaforge.kafka;

import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.json.Json;
import java.util.List;
import java.util.stream.Stream;

/**
 * Stops a table's source once its input has a field that some of the taken events did not fill,
 * since the rows that have not changed since then lack its values. A waiting job's field counts, so
 * that the reload can come before its cutover. A mark has the fields that all events have filled.
 */
final class FilledFields {
  private static final String FILLED = "filled fields";

  private FilledFields() {}

  /** {@code kept} are the fields that the events after these offsets will fill. */
  static void check(Shape.Struct kept, MessageFormat format, Offsets from, BatchMarks marks) {
    List<String> lacking = from.sum() == 0 ? List.of() : lacking(kept, format, marks);
    if (!lacking.isEmpty()) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          """
          The input has gained the fields %s, and its earlier records lack their values. The source \
          has stopped. If no event that was taken had such a column, and null is right for those \
          rows, %s. Otherwise `source sync --reload` takes all events again. If those lack some \
          rows, first %s."""
              .formatted(
                  lacking,
                  KafkaErrors.addAgainWith(ConnectorSettings.ABSENT + "=COLUMNS"),
                  KafkaErrors.START_FROM_TABLE));
    }
    marks.put(FILLED, Json.WIRE.tree(pathsIn(kept, "").sorted().toList()).toString());
  }

  /** Returns those of the fields that the input has gained since these marks were saved. */
  static List<String> lacking(Shape.Struct kept, MessageFormat format, BatchMarks marks) {
    if (!marks.has(FILLED)) {
      return List.of();
    }
    List<String> filled = List.of(marks.read(FILLED, String[].class));
    return pathsIn(kept, "")
        .filter(it -> !filled.contains(it) && !wasNull(it.split("\\.", 2)[0], format, marks))
        .toList();
  }

  private static boolean wasNull(String column, MessageFormat format, BatchMarks marks) {
    return format.connector().absentColumns().contains(column)
        && !ColumnHistory.mayHaveHad(column, marks);
  }

  /** A column of JSON fills a record, which may gain fields too. */
  private static Stream<String> pathsIn(Shape shape, String prefix) {
    Shape plain = shape.plain();
    if (plain instanceof Shape.Struct struct) {
      return struct.fields().stream()
          .flatMap(
              it ->
                  Stream.concat(
                      Stream.of(prefix + it.name()),
                      pathsIn(it.shape(), prefix + it.name() + ".")));
    } else if (plain instanceof Shape.Many many) {
      return pathsIn(many.element(), prefix);
    } else if (plain instanceof Shape.SetOf set) {
      return pathsIn(set.element(), prefix);
    }
    return plain instanceof Shape.MapOf map ? pathsIn(map.value(), prefix) : Stream.empty();
  }
}
