package dev.deltaforge.connect.lake;

import dev.deltaforge.api.codec.Shape;
import java.util.List;

/**
 * A column of a lake table, or a part of one.
 *
 * @param id stays when it is renamed, and is never used again
 * @param type as the table's format calls it
 * @param scalar what its values are, if it is of that kind
 * @param parts a struct's fields, a list's element, or a map's key and value
 */
public record LakeColumn(
    int id, String name, String type, Kind kind, Shape.Scalar scalar, List<LakeColumn> parts) {
  /** How its values are built. */
  public enum Kind {
    SCALAR,
    STRUCT,
    LIST,
    MAP,
    UNSUPPORTED
  }
}
