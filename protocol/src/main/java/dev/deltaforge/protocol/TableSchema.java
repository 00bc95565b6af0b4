package dev.deltaforge.protocol;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;

/**
 * The typed fields of a table in one version.
 *
 * @param key the names of its first fields
 */
public record TableSchema(
    String table, long version, String versionId, List<String> key, List<Field> fields) {
  /**
   * A field, or a part of one. What does not apply to its type is null.
   *
   * @param type boolean, int, long, float, double, decimal, string, date, instant, uuid, bytes,
   *     enum, list, set, map or record
   * @param values the names of an enum
   * @param fields those of a record; a map's {@code key} and {@code value}; a list's or set's
   *     {@code element}
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Field(
      String name, String type, boolean optional, List<String> values, List<Field> fields) {}
}
