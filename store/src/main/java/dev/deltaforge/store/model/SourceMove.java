package dev.deltaforge.store.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.Serializable;
import java.time.Instant;
import java.util.List;

/**
 * The positions between which a batch takes its source. The log accepts the batch only while the
 * source is at {@code from}.
 *
 * @param from null for the source's first batch
 */
public record SourceMove(
    String name, @JsonInclude(JsonInclude.Include.NON_NULL) SourcePosition from, SourcePosition to)
    implements Serializable {
  /** The content of a batch that has no lines, and only moves a source. */
  public static final String ALONE = "source-position";

  /** Begins the id of such a batch if a restore has made it. */
  public static final String RESTORED = "restored-position.";

  /** Returns how the ids of a source's batches begin. */
  public static String idPrefixOf(String name) {
    return "source." + name + ".";
  }

  /** Returns a batch that makes this move, and changes no input. */
  public Batch alone(String id) {
    return new Batch(id, to.input(), ALONE, false, Instant.now(), List.of()).moving(this);
  }
}
