package dev.deltaforge.iceberg;

import dev.deltaforge.api.codec.Shape;
import java.util.List;
import org.apache.iceberg.TableMetadata;

/**
 * All that any process needs to give each table its snapshot of a committed step.
 *
 * @param sameHistory whether the earlier tags are known to name versions of the same history
 */
record Decision(long step, long version, String versionId, boolean sameHistory, List<Part> parts) {
  /**
   * One table's share.
   *
   * @param basis the only state of the table to which the changes may be applied
   * @param shape null if the version lacks this table
   * @param replaces whether all earlier rows go
   * @param keys how many keys have changed
   */
  record Part(
      String table,
      String basis,
      Shape.Struct shape,
      boolean replaces,
      long keys,
      List<Change> changes) {}

  /** Returns whether a table still waits for its part. */
  boolean isDue(Part part, TableMetadata table) {
    // Somebody may have rolled the table back to the basis.
    return basisOf(table).equals(part.basis())
        && (part.replaces() || Draft.lastStepOf(table) != step);
  }

  /** Returns a text that differs once a table is another one, or has other rows or columns. */
  static String basisOf(TableMetadata table) {
    long snapshot = table.currentSnapshot() == null ? 0 : table.currentSnapshot().snapshotId();
    return List.of(table.uuid(), snapshot, table.currentSchemaId(), table.lastColumnId())
        .toString();
  }
}
