package dev.deltaforge.connect.sink;

import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.store.log.SavedJson;
import java.io.Serializable;
import java.util.UUID;

/**
 * A table as a target keeps it.
 *
 * @param shape its fields, of which the first {@code keyFields} are the key. A table without a key
 *     has at most one row
 * @param generation the number of the step that loaded it. The shape changes only with a load
 */
public record SinkTable(String name, Shape.Struct shape, int keyFields, long generation)
    implements Serializable {
  /** Returns a short text that differs between tables with other fields, types or keys. */
  public String layout() {
    // A target whose keys have the digits of some JDK must be loaded again.
    boolean hasFloatingKey =
        shape.fields().stream()
            .limit(keyFields)
            .map(Shape.Field::shape)
            .anyMatch(it -> it.holds(Shape.Scalar.FLOAT) || it.holds(Shape.Scalar.DOUBLE));
    String digits = hasFloatingKey ? "-shortest" : "";
    return keyFields + "-" + UUID.nameUUIDFromBytes(SavedJson.write(shape)) + digits;
  }

  /** Returns the type of a field's values, be the field optional or descending. */
  public static Shape typeOf(Shape field) {
    return field.plain();
  }

  /** Returns whether a field may be null. */
  public static boolean isOptional(Shape field) {
    return field.mayBeAbsent();
  }
}
