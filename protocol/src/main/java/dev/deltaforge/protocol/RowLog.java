package dev.deltaforge.protocol;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.List;

/**
 * The changes of the rows under one key, newest first.
 *
 * @param since it has every change after this version. It is 0 if that is the rows' whole history
 * @param more whether the limit has left out earlier changes that the store may still have
 */
public record RowLog(List<Entry> entries, long since, boolean more) {
  /**
   * One version that changed the rows.
   *
   * @param batches the first of those that the version added. Any of them may be the cause
   * @param job the job's identity, if this version was its first; otherwise null
   * @param changes the first lines of {@code changes}
   * @param moreChanges whether there are further lines
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Entry(
      long version,
      Instant published,
      long batchCount,
      List<Cause> batches,
      String job,
      List<JsonNode> changes,
      boolean moreChanges) {}

  /** A batch, and its files if a source took it from files. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Cause(String id, FileNames files) {}
}
