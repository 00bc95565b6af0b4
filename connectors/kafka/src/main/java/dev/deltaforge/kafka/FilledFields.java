package dev.deltaforge.kafka;

import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.connect.source.Intake;
import dev.deltaforge.connect.source.SourceBatch;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.json.Json;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Stops a table's source once its input has a field that some of the taken events did not fill,
 * since the rows that have not changed since then lack its values. A waiting job's field counts, so
 * that the reload can come before its cutover. A mark has the fields that all events have filled,
 * and the position has their schema version, for which the cutover waits.
 */
final class FilledFields {
  private static final String FILLED = "filled fields";

  private FilledFields() {}

  /** Returns the position that holds once {@link #check} has passed. Call this before that. */
  static Map<String, String> addedTo(
      Map<String, String> position, Intake intake, MessageFormat format) {
    Map<String, String> all = new HashMap<>(position);
    all.compute(
        Intake.FILLED_SCHEMA,
        (key, old) -> format.isDebezium() ? "" + intake.schemaVersion() : null);
    return all;
  }

  /** For a quiet topic, which has no batch that would check the fields. */
  static void checkWithoutMessages(Intake intake, MessageFormat format, Offsets from)
      throws IOException {
    Map<String, String> position = addedTo(intake.position(), intake, format);
    var marks = new BatchMarks(intake::mark);
    if (format.isDebezium()) {
      check(intake, intake.fields(), format, from, marks);
    }
    if (!position.equals(intake.position())) {
      // Only a batch brings a position to a version.
      intake.accept(SourceBatch.ofFiles(position, List.of(), checksums -> marks.added()));
    } else if (!marks.added().isEmpty()) {
      intake.note(position, marks.added());
    }
  }

  /** {@code kept} are the fields that the events after these offsets will fill. */
  static void check(
      Intake intake, Shape.Struct kept, MessageFormat format, Offsets from, BatchMarks marks) {
    List<String> lacking =
        from.sum() == 0 ? List.of() : lacking(intake, intake.position(), kept, format, marks);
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

  /**
   * Returns those of the fields that the input has gained since this position and these marks. The
   * position leaves out what a cancelled deployment or a skipped reload had filled.
   */
  static List<String> lacking(
      Intake intake,
      Map<String, String> position,
      Shape.Struct kept,
      MessageFormat format,
      BatchMarks marks) {
    Shape.Struct unmarked =
        intake.inheritedSchemaAt(position).flatMap(intake::fieldsOf).orElse(null);
    if (!marks.has(FILLED) && unmarked == null) {
      return List.of();
    }
    Set<String> filled =
        new HashSet<>(
            marks.has(FILLED)
                ? List.of(marks.read(FILLED, String[].class))
                : pathsIn(unmarked, "").toList());
    Optional.ofNullable(position.get(Intake.FILLED_SCHEMA))
        .flatMap(it -> intake.fieldsOf(Integer.parseInt(it)))
        .ifPresent(it -> filled.retainAll(pathsIn(it, "").collect(Collectors.toSet())));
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
