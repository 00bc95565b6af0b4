package dev.deltaforge.protocol;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.Serializable;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Says that a batch is durable, and in the log.
 *
 * @param inputVersion the first input version that has it
 * @param duplicate whether an earlier submission had put it there, so that nothing changed
 * @param skipped how many records of its web archives were neither a page nor a delete
 * @param lost those of them that were fetches of a page which failed or cannot be read, by reason
 * @param otherUrlRevisits how many of the URLs to fetch again are known to have another page than
 *     the store, as that of another URL or of an earlier fetch
 * @param refetch the URLs whose revisit record or 304 did not match the kept page
 * @param lacksNewFields whether it is a duplicate of a batch that was accepted before its input
 *     gained a field, or a wider number. Any values that its lines have for those were not kept
 * @param warnings what may be amiss with its files, such as a column that one lacks
 * @param noise how many lines were not stored, since they differ from their kept records only in
 *     what the input's function ignores
 */
public record Submitted(
    long inputVersion,
    boolean duplicate,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long skipped,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<LostPages> lost,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long otherUrlRevisits,
    @JsonInclude(value = JsonInclude.Include.CUSTOM, valueFilter = Refetch.class) Refetch refetch,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean lacksNewFields,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Warning> warnings,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long noise) {
  /**
   * One thing that may be amiss with some files.
   *
   * @param problem words that can follow a file's name
   * @param example the name of the first
   */
  public record Warning(String problem, long files, String example) implements Serializable {
    /** Returns one warning for each problem. */
    public static List<Warning> join(List<Warning> warnings) {
      Map<String, Warning> byProblem = new LinkedHashMap<>();
      for (Warning warning : warnings) {
        byProblem.merge(
            warning.problem,
            warning,
            (first, next) -> new Warning(first.problem, first.files + next.files, first.example));
      }
      return List.copyOf(byProblem.values());
    }

    /** Returns it as a sentence or two. */
    public String text() {
      return "%s %s.%s"
          .formatted(example, problem, files > 1 ? " That holds for " + files + " files." : "");
    }
  }

  /**
   * The fetches that gave no page for one reason. Their URLs keep the pages that they had.
   *
   * @param example the URL of the first
   */
  public record LostPages(String reason, long records, String example) implements Serializable {}

  /**
   * URLs that the crawler should fetch again in full.
   *
   * @param urls all of them, or about a million characters of each kind. Those that are known to
   *     differ come first
   */
  public record Refetch(long count, List<String> urls) {
    public static final Refetch NONE = new Refetch();

    /** Makes the value that is left out of JSON. */
    public Refetch() {
      this(0, List.of());
    }
  }

  public Submitted {
    lost = lost == null ? List.of() : List.copyOf(lost);
    warnings = warnings == null ? List.of() : List.copyOf(warnings);
    refetch = refetch == null ? Refetch.NONE : refetch;
  }

  public Submitted(long inputVersion, boolean duplicate, long skipped) {
    this(inputVersion, duplicate, skipped, List.of(), 0, Refetch.NONE, false, List.of(), 0);
  }
}
