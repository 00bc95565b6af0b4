package dev.deltaforge.store.model;

import static dev.deltaforge.protocol.json.Json.WIRE;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.deltaforge.protocol.FileNames;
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
 * @param files null unless the source took the batch from files
 */
public record SourceMove(
    String name,
    @JsonInclude(JsonInclude.Include.NON_NULL) SourcePosition from,
    SourcePosition to,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> replaces,
    @JsonInclude(JsonInclude.Include.NON_NULL) Long fence,
    @JsonInclude(JsonInclude.Include.NON_NULL) FileNames files)
    implements Serializable {
  /** The content of a batch that has no lines, and only moves a source. */
  public static final String ALONE = "source-position";

  /** How the id of any source's batch starts. */
  public static final String ID_PREFIX = "source.";

  private static final String FILES = "batch_files";
  private static final int MOST_BATCHES_WITH_FILES = 100;

  public SourceMove {
    replaces = Objects.requireNonNullElse(replaces, List.of());
  }

  public SourceMove(
      String name, SourcePosition from, SourcePosition to, List<String> replaces, Long fence) {
    this(name, from, to, replaces, fence, null);
  }

  /** Keeps the batches' files in their version's report, since clean-up soon takes the batches. */
  public static void addFilesTo(ObjectNode report, List<Batch> batches) {
    batches.stream()
        .filter(it -> it.source() != null && it.source().files != null)
        .limit(MOST_BATCHES_WITH_FILES)
        // A saved report is parsed text, whose small numbers are not equal to longs.
        .forEach(
            it ->
                report
                    .withObjectProperty(FILES)
                    .set(it.id(), WIRE.read(WIRE.write(it.source().files), JsonNode.class)));
  }

  /** Returns the files of one of a version's batches, or null. */
  public static FileNames filesIn(Version version, String batchId) {
    JsonNode files = version.report().path(FILES).get(batchId);
    return files == null ? null : WIRE.read(files, FileNames.class);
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
    return ID_PREFIX + name + ".";
  }

  /** Returns a batch that makes this move, and changes no input. */
  public Batch alone(String id) {
    return new Batch(id, to.input(), ALONE, false, Instant.now(), List.of()).moving(this);
  }
}
