package dev.deltaforge.connect.sink;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.io.Serializable;
import java.util.List;
import java.util.Set;

/**
 * One try to take a target to a version.
 *
 * @param number higher than that of every step that has begun on this target, in any history
 * @param sameHistory whether the version that the target had is known to lead to this one
 * @param tables all that the target has afterwards
 * @param changed the names of those that are loaded, or may get rows
 * @param before the checkpoint that the target had; null if it had none
 * @param begun the checkpoint while the step is under way
 * @param after the checkpoint once it is committed
 */
public record Step(
    long number,
    long version,
    String versionId,
    boolean sameHistory,
    List<SinkTable> tables,
    Set<String> changed,
    String before,
    String begun,
    String after)
    implements Serializable {

  /**
   * Returns whether the table gets all its rows in this step, and then replaces any of its name.
   */
  public boolean loads(SinkTable table) {
    return table.generation() == number;
  }

  /** Returns the tables that are loaded, or may get rows. */
  public List<SinkTable> changedTables() {
    return tables.stream().filter(table -> changed.contains(table.name())).toList();
  }

  /** Returns what to throw if the target's checkpoint is not the one that this step expects. */
  public DeltaForgeException overtaken() {
    return new DeltaForgeException(
        ErrorCode.LOST_RACE,
        "Another process has taken over this sink, so version %d was left to it. If the store has servers, sync through those."
            .formatted(version));
  }
}
