package dev.deltaforge.protocol;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import java.util.List;
import java.util.Objects;

/**
 * Compares a version's tables with those of a full run over its input.
 *
 * @param damage what is wrong with the version's files or the rest of the store, if anything
 * @param warnings about values that steps read, and that are not those with which they were built
 */
@JsonNaming(SnakeCaseStrategy.class)
public record Verification(
    long version,
    long inputVersion,
    boolean ok,
    List<Comparison> tables,
    List<String> damage,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> warnings) {

  public Verification {
    warnings = Objects.requireNonNullElse(warnings, List.of());
  }

  /** One table, as published and as computed again. */
  @JsonNaming(SnakeCaseStrategy.class)
  public record Comparison(
      String name,
      boolean ok,
      long rows,
      String digest,
      long expectedRows,
      String expectedDigest) {}
}
