package dev.deltaforge.connect.sink;

import dev.deltaforge.errors.DeltaForgeException;
import java.io.Serializable;
import java.util.List;
import java.util.Optional;

/**
 * A connection to a <em>target</em>, a system that keeps a copy of some tables by key. For one
 * thread.
 *
 * <p>A {@link Step} takes the target to a version. The leader calls {@link #checkpoint} and {@link
 * #begin}. Writers then send the rows, each through a sink of its own, perhaps on other machines.
 * Last the leader calls {@link #commit}.
 *
 * <p>The target keeps a <em>checkpoint</em>, a text that says what it holds. A sink only compares
 * and replaces it. Any caller may die, or freeze and go on much later, so once a step has begun,
 * nothing that an earlier step still does may undo it.
 *
 * <p>After any exception a new step is tried. A {@link DeltaForgeException} is shown as it is.
 */
public interface Sink extends AutoCloseable {
  /** Returns the target's checkpoint, if it has one. */
  Optional<String> checkpoint() throws Exception;

  /**
   * Returns whether a step that does not commit leaves every row as it was. If not, the next step
   * also writes all keys that the unfinished one may have written, and some of them twice.
   */
  default boolean isAtomic() {
    return false;
  }

  /**
   * Returns how many versions the target keeps for its readers. If it lags, it gets a step for each
   * of so many of the newest versions.
   */
  default int versionsKept() {
    return 1;
  }

  /** Returns whether each writer makes a file, so that a small step should have few for a table. */
  default boolean writesFiles() {
    return false;
  }

  /**
   * Returns whether a table that the checkpoint names is still there. If not, it is loaded again.
   */
  default boolean has(SinkTable table) throws Exception {
    return true;
  }

  /**
   * Replaces the checkpoint {@link Step#before} with {@link Step#begun}, or throws {@link
   * Step#overtaken}. Then makes an empty, hidden table for each {@linkplain Step#loads load}.
   */
  void begin(Step step) throws Exception;

  /**
   * Starts to write some keys of a table. A writer that fails or is slow is replaced by another,
   * which gets the same rows.
   */
  Writer writer(Step step, SinkTable table) throws Exception;

  /**
   * Shows the step's rows, swaps in the loaded tables, and drops or empties this sink's tables that
   * the step lacks. Replaces the checkpoint {@link Step#begun} with {@link Step#after}, or throws
   * {@link Step#overtaken}.
   *
   * @param receipts those of the writers that count: one for each key
   */
  void commit(Step step, List<Receipt> receipts) throws Exception;

  /** Sends rows of one table. It is given up by closing its sink. */
  interface Writer {
    /** Makes this the row of its key. The row is valid only during the call. */
    void upsert(SinkRow row) throws Exception;

    /** Removes the key of this row. The target may lack that key. */
    void delete(SinkRow row) throws Exception;

    /** Returns once the target has all rows, with any note that {@link #commit} needs. */
    String finish() throws Exception;
  }

  /** What one writer has sent, with the note that it finished with. */
  record Receipt(String table, long changes, String note) implements Serializable {}
}
