package dev.deltaforge.engine.ingest.omit;

import dev.deltaforge.engine.task.Block;
import dev.deltaforge.store.model.Part;
import java.util.List;

/** What a {@link ClaimCheck} found. */
public sealed interface Verdict {
  /**
   * All claims are true, and stay so while the precondition holds.
   *
   * @param deletes for a snapshot, the deletes of the keys that it does not mention
   */
  record Confirmed(NoConflict precondition, List<Part> deletes) implements Verdict {}

  /** The store lacks these records: lines of text, each of them a handle. */
  record Missing(List<Block> handles) implements Verdict {}

  /** Only the whole batch will do. */
  record SendAll() implements Verdict {}
}
