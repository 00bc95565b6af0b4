package dev.deltaforge.store.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.Serializable;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The positions between which a batch takes its source. The log accepts the batch only while the
 * source is at {@code from}.
 *
 * @param from null for the source's first batch
 * @param replaces the other sources whose records the batch deletes, as a snapshot. It pauses them
 * @param fence the source's fence before the batch's last checks; null in a restore and in format 6
 */
public record SourceMove(
    String name,
    @JsonInclude(JsonInclude.Include.NON_NULL) SourcePosition from,
    SourcePosition to,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> replaces,
    @JsonInclude(JsonInclude.Include.NON_NULL) Long fence)
    implements Serializable {
  /** The content of a batch that has no lines, and only moves a source. */
  public static final String ALONE = "source-position";

  public SourceMove {
    replaces = Objects.requireNonNullElse(replaces, List.of());
  }

  public SourceMove(String name, SourcePosition from, SourcePosition to) {
    this(name, from, to, List.of(), null);
  }

  /** Returns the other sources that have a position in the same input, by name. */
  public static List<String> sharing(String name, String input, Map<String, SourcePosition> all) {
    return all.keySet().stream()
        .filter(it -> !it.equals(name) && all.get(it).input().equals(input))
        .sorted()
        .toList();
  }

  /** Returns how the ids of a source's batches begin. */
  public static String idPrefixOf(String name) {
    return "source." + name + ".";
  }

  /** Returns a batch that makes this move, and changes no input. */
  public Batch alone(String id) {
    return new Batch(id, to.input(), ALONE, false, Instant.now(), List.of()).moving(this);
  }
}
